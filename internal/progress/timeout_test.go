package progress

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestOnlyProgressExtendsNestedTimeouts(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		for partBytes, expectedDuration := range map[int64]time.Duration{ReportBytes: 40 * time.Second, 1: 10 * time.Second} {
			startTime := time.Now()
			outer, cancelOuter := WithTimeout(t.Context(), 10*time.Second, 10*time.Second)
			inner, cancelInner := WithTimeout(outer, 20*time.Second, 20*time.Second)
			derived, cancelDerived := context.WithCancel(inner)
			reader := NewReader(derived, bytes.NewReader(make([]byte, 10*ReportBytes)))
			for i := 0; i < 10 && time.Since(startTime)+3*time.Second <= expectedDuration; i++ {
				time.Sleep(3 * time.Second)
				_, err := io.CopyN(io.Discard, reader, partBytes)
				require.NoError(t, err)
			}
			<-derived.Done()
			require.Equal(t, expectedDuration, time.Since(startTime))
			require.ErrorIs(t, derived.Err(), context.DeadlineExceeded)
			cancelDerived()
			cancelInner()
			cancelOuter()
		}
		ctx, cancel := WithTimeout(t.Context(), time.Second, time.Second)
		cancel()
		require.ErrorIs(t, ctx.Err(), context.Canceled)
	})
}
