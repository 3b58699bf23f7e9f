package model

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// Most searches allocate gigabytes with a live heap of about 1 MB, so at the default GOGC they mostly collect garbage.
	debug.SetGCPercent(800)
	m.Run()
}
