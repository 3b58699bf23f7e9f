package generation

import (
	"strings"
	"testing"
	"time"
)

func TestDocumentThatExceedsTheTaskTimeoutIsIndexed(t *testing.T) {
	f, _ := newBuiltFixture(t)
	f.indexer.initialTaskTimeout = time.Millisecond
	f.replaceTexts(1, 2, "text"+strings.Repeat(" ", maxInlineRoundBytes))
	f.requireIndexEqualsStore()
}
