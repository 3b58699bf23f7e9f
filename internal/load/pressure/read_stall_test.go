package pressure

import (
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestReadStallLastsUntilItsReadReturns(t *testing.T) {
	const stalledOffset = 1
	started, released := make(chan struct{}), make(chan struct{})
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Offset == stalledOffset {
			close(started)
			<-released
		}
		return nil
	}))
	c := New(filesystem, "/")
	file, err := c.WrapBackground(filesystem, Store).Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	readByte := func(offset int64) {
		if _, err := file.ReadAt(make([]byte, 1), offset); !errors.Is(err, io.EOF) {
			t.Errorf("offset=%d: ReadAt returned %v, expected io.EOF", offset, err)
		}
	}
	var stalled sync.WaitGroup
	stalled.Go(func() { readByte(stalledOffset) })
	<-started
	for second := range int64(5) {
		readByte(0)
		require.Equal(t, time.Duration(second)*time.Second, c.MeasureReadStall(time.Unix(second, 0)))
	}
	close(released)
	stalled.Wait()
	require.Zero(t, c.MeasureReadStall(time.Unix(5, 0)))
}
