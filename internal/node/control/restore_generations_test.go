package control

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Each scheme has an override for other organizations, whose names add up to more than a generation may list.
func TestStandbyBuildsInFullWhatItCannotShare(t *testing.T) {
	configuration := &pb.Configuration{Route: &pb.Route{}}
	for number := range 3 {
		var orgs []string
		for index := range 2000 {
			orgs = append(orgs, fmt.Sprintf("customer-%d-%04d-helpdesk", number, index))
		}
		names, err := json.Marshal(orgs)
		require.NoError(t, err)
		scheme := fmt.Appendf(nil, `{"analyzer": {"tokenizer": "simple"}, "overrides": [{"orgs": %s, "analyzer": {"tokenizer": "unicode"}}]}`, names)
		id, err := mirrorGeneration(configuration, &pb.Generation{Name: fmt.Sprint("g", number), Scheme: scheme})
		require.NoError(t, err)
		generation := findGenerationByID(configuration, id)
		generation.Ready, configuration.Generations = true, []*pb.Generation{generation}
	}
}
