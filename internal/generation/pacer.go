package generation

import (
	"context"
	"sync/atomic"
)

type pacer struct{}

func newPacer() *pacer { return &pacer{} }

func (p *pacer) waitForBytes(context.Context, int, *atomic.Int64) {}
