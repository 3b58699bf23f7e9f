package transfer

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// changeSorter sends the changes of one cursor in position order, each once. It holds those with
// a provisional position, which it replaces by their own, because a later page can repeat them or have earlier ones.
type changeSorter struct {
	output chan<- *feedPage
	// pending has the last copy of each position, in which a put has the newest ACL.
	pending map[string]jsontext.Value
}

func (s changeSorter) addPage(ctx context.Context, page *feedPage) error {
	mustMerge, orderedCount := len(s.pending) > 0, len(page.Changes)
	for ; orderedCount > 0; orderedCount-- {
		var line struct {
			Position string `json:"position"`
		}
		change := page.Changes[orderedCount-1]
		if err := json.Unmarshal(change, &line); err != nil {
			return fmt.Errorf("decode the position of a change in the page with next %q: %w", page.Next, err)
		}
		if position, err := keyspace.ParseFeedPosition(line.Position); err == nil && position.Change != position.Complete {
			change = bytes.Replace(change, []byte(`"position":"`+line.Position), []byte(`"position":"`+position.Change.String()), 1)
			line.Position = position.Change.String()
		}
		if !mustMerge && line.Position <= page.Next {
			break
		}
		s.pending[line.Position] = change
	}
	if mustMerge {
		return s.flushChanges(ctx, func(position string) bool { return position <= page.Next })
	}
	return s.sendChanges(ctx, page.Changes[:orderedCount])
}

// flushChanges sends the pending changes whose positions isFinal accepts.
func (s changeSorter) flushChanges(ctx context.Context, isFinal func(position string) bool) error {
	var changes []jsontext.Value
	for _, position := range slices.Sorted(maps.Keys(s.pending)) {
		if isFinal(position) {
			changes = append(changes, s.pending[position])
			delete(s.pending, position)
		}
	}
	return s.sendChanges(ctx, changes)
}

func (s changeSorter) sendChanges(ctx context.Context, changes []jsontext.Value) error {
	select {
	case s.output <- &feedPage{Changes: changes}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
