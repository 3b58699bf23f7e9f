package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

func TestExtentsAscendAndJoinNearRecords(t *testing.T) {
	list := &pb.TextList{}
	for _, location := range [][3]uint64{{2, 100, 50}, {1, 50_000, 10}, {1, 4000, 96}, {1, 0, 100}, {2, 150, maxPrefetchBytes}} {
		list.Fields = append(list.Fields, 0, 0, 0, location[0], location[1]<<32|location[2])
	}
	require.Equal(t, []textfile.Location{
		{File: 1, Offset: 0, Length: 4096},
		{File: 1, Offset: 50_000, Length: 10},
		{File: 2, Offset: 100, Length: 50},
		{File: 2, Offset: 150, Length: maxPrefetchBytes},
	}, listExtents(list, 0, 5))
}
