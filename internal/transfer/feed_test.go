package transfer

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/keyspace"
)

// mockFeed holds one change for each document, in position order, and edits some before each page.
type mockFeed struct {
	mutex   sync.Mutex
	random  *rand.Rand
	clock   keyspace.Timestamp
	changes []client.Operation
}

func (f *mockFeed) editDocument(index int) {
	// Rare long pauses make every estimate of the density wrong.
	if f.clock += keyspace.Timestamp(1 + f.random.IntN(20)); f.random.IntN(150) == 0 {
		f.clock += 5000
	}
	id := strconv.Itoa(index)
	f.changes = slices.DeleteFunc(f.changes, func(change client.Operation) bool { return change.ID == id })
	f.changes = append(f.changes, client.Operation{Op: client.OpPut, ID: id, Version: int64(f.clock), Position: keyspace.Position{Timestamp: f.clock}.String()})
}

func TestConcurrentExportMissesNoEditedDocument(t *testing.T) {
	const documentCount, pageSize, editCount = 600, 20, 2
	for seed := range uint64(20) {
		feed := &mockFeed{random: rand.New(rand.NewPCG(seed, 1))}
		for index := range documentCount {
			feed.editDocument(index)
		}
		api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
			feed.mutex.Lock()
			defer feed.mutex.Unlock()
			for range editCount {
				feed.editDocument(feed.random.IntN(documentCount))
			}
			page := client.ChangesResponse{Next: request.URL.Query().Get("after"), CaughtUp: true}
			for _, change := range feed.changes {
				if page.CaughtUp = len(page.Changes) < pageSize; page.CaughtUp && change.Position > page.Next {
					page.Changes, page.Next = append(page.Changes, change), change.Position
				}
			}
			_ = json.NewEncoder(writer).Encode(page)
		})
		var backup bytes.Buffer
		summary, err := Export(t.Context(), api, &backup, ExportOptions{Concurrency: 4})
		requireNoError(t, err)

		versions, lastPosition := map[string]int64{}, ""
		for _, line := range slices.Collect(bytes.Lines(backup.Bytes()))[1 : 1+summary.ChangeCount] {
			var change client.Operation
			if requireNoError(t, json.Unmarshal(line, &change)); change.Position <= lastPosition {
				t.Fatalf("seed %d: position %s follows %s", seed, change.Position, lastPosition)
			}
			versions[change.ID], lastPosition = change.Version, change.Position
		}
		// A canceled request may still edit documents after the export's end.
		feed.mutex.Lock()
		changes := slices.Clone(feed.changes)
		feed.mutex.Unlock()
		for _, change := range changes {
			if version := versions[change.ID]; version == 0 || change.Position <= summary.Position && version != change.Version {
				t.Fatalf("seed %d: document %s has version %d, expected %d", seed, change.ID, version, change.Version)
			}
		}
	}
}
