package workload

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// A cluster refuses two values at one version, and the checker assumes that there are none.
func TestEachVersionOfARegisterHasOneValue(t *testing.T) {
	source := newEventSource(1, corpus.NewSynthetic(corpus.Config{DocumentCount: 300, OrgCount: 3}), Shard{Count: 1})
	values := map[string]any{}
	opCounts := map[string]int{}
	addValue := func(key string, value any) {
		if earlier, found := values[key]; found && !reflect.DeepEqual(earlier, value) {
			t.Fatalf("%s has the values %+v and %+v", key, earlier, value)
		}
		values[key] = value
	}
	addEvent := func(e *event) {
		if e == nil {
			return
		}
		c := e.change
		opCounts[c.Op]++
		if c.ACL != nil {
			addValue(fmt.Sprint("ACL ", c.Document, c.ACL.Version), *c.ACL)
		}
		if c.Op == client.OpPut {
			addValue(fmt.Sprint("content ", c.Document, c.Version), []any{e.revision, *c.Content})
		}
	}
	for block := range source.listInitialBlocks(128, false) {
		for i := range block {
			addEvent(&block[i])
		}
	}
	if opCounts[client.OpPut] != 300 {
		t.Fatalf("the load has %d puts, expected 300", opCounts[client.OpPut])
	}
	for range 10_000 {
		for _, drawEvent := range []func(*orgLayout) (event, *event){source.drawEdit, source.drawPermissionChange} {
			next, late := drawEvent(source.drawOrg())
			addEvent(&next)
			addEvent(late)
		}
	}
	if len(opCounts) != 5 {
		t.Errorf("expected all 5 operations, got %v", opCounts)
	}
}

func TestAttributesSurviveJSON(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for document := range history.DocumentIndex(200) {
		expected := history.DrawAttributes(1, document, 1)
		encoded, err := json.Marshal(encodeAttributes(expected))
		if err != nil {
			t.Fatal(err)
		}
		var decoded client.Attributes
		if err := json.Unmarshal(encoded, &decoded); err != nil {
			t.Fatal(err)
		}
		if actual := decodeAttributes(decoded); actual != expected {
			t.Fatalf("%s decodes to %+v, expected %+v", encoded, actual, expected)
		}
		filter, err := json.Marshal(encodeFilter(drawFilter(random)))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := attribute.ParseFilter(filter, time.Now()); err != nil {
			t.Fatalf("filter %s: %v", filter, err)
		}
	}
}
