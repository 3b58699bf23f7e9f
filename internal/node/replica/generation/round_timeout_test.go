package generation

import (
	"strings"
	"testing"
	"time"
)

func TestDocumentThatExceedsTheTaskTimeoutIsIndexed(t *testing.T) {
	f, _ := newBuiltFixture(t)
	f.indexer.initialTaskTimeout = time.Millisecond
	f.replaceTexts(1, 2, strings.Repeat("slow text ", maxInlineRoundBytes/8))
	f.requireIndexEqualsStore()
}
