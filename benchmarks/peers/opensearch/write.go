package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/genswitch/genswitch/client"
)

// storedDocument is the _source of a document.
type storedDocument struct {
	Org        string            `json:"org"`
	Version    int64             `json:"version"`
	Title      string            `json:"title"`
	Body       string            `json:"body"`
	Attributes client.Attributes `json:"attributes,omitempty"`
	Allow      []string          `json:"allow,omitempty"`
	Deny       []string          `json:"deny,omitempty"`
}

// getIDPrefix returns the start of each _id of org, since organizations share shards.
func getIDPrefix(org string) string { return org + "/" }

func appendBulkLines(lines []any, index string, r *revision) []any {
	target := object{"_index": index, "_id": getIDPrefix(r.key.org) + r.key.id, "routing": r.key.org, "version": r.sequence, "version_type": "external"}
	if !r.isPresent {
		return append(lines, object{"delete": target})
	}
	c := r.content
	return append(lines, object{"index": target}, storedDocument{r.key.org, c.Version, c.Title, c.Body, c.Attributes, r.acl.Allow, r.acl.Deny})
}

// writeOperations sends operations to every index in one bulk request. It fails as a whole if any
// item does. Sending them again then repeats only the items that failed.
func (g *Gateway) writeOperations(ctx context.Context, operations []client.Operation) ([]client.WriteResult, error) {
	g.writeBarrier.RLock()
	defer g.writeBarrier.RUnlock()
	indexes, results := g.writtenIndexes, make([]client.WriteResult, len(operations))
	var revisions []*revision
	var lines []any
	for i := range operations {
		var r *revision
		if results[i], r = g.state.applyOperation(&operations[i]); r != nil {
			revisions = append(revisions, r)
			for _, index := range indexes {
				lines = appendBulkLines(lines, index, r)
			}
		}
	}
	if len(revisions) == 0 {
		return results, nil
	}
	var response struct{ Items []bulkItem }
	if err := g.rest.callWithLines(ctx, http.MethodPost, "/_bulk", lines, &response); err != nil {
		return nil, err
	}
	if len(response.Items) != len(revisions)*len(indexes) {
		return nil, fmt.Errorf("the bulk response has %d items, expected %d", len(response.Items), len(revisions)*len(indexes))
	}
	var failure error
	for i, r := range revisions {
		if err := findFailure(response.Items[i*len(indexes):][:len(indexes)]); err != nil {
			failure = err
		} else {
			g.state.acknowledgeRevision(r)
		}
	}
	return results, failure
}

// bulkItem has one key, the name of the action.
type bulkItem map[string]struct {
	Status int
	Error  json.RawMessage
}

// findFailure accepts a version conflict, which means that the index has a later revision.
func findFailure(items []bulkItem) error {
	for _, item := range items {
		for action, outcome := range item {
			if outcome.Error != nil && outcome.Status != http.StatusConflict {
				return convertFailure(outcome.Status, action, outcome.Error)
			}
		}
	}
	return nil
}

func (g *Gateway) handleBulk(request *http.Request) (any, error) {
	var operations []client.Operation
	for decoder := json.NewDecoder(request.Body); ; {
		var operation client.Operation
		if err := decoder.Decode(&operation); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		operations = append(operations, operation)
	}
	results, err := g.writeOperations(request.Context(), operations)
	var response client.BulkResponse
	for i, result := range results {
		response.Items = append(response.Items, client.BulkItem{Line: i + 1, Status: http.StatusOK, WriteResult: result})
	}
	return response, err
}

// newWriteHandler returns the handler of one kind of single write. Its body, if there is one, has
// the fields of a bulk line.
func (g *Gateway) newWriteHandler(op string) handlerFunc {
	return func(request *http.Request) (_ any, err error) {
		operation := client.Operation{Op: op, Org: request.PathValue("org"), ID: request.PathValue("id"),
			Group: request.PathValue("group"), Principal: request.PathValue("principal")}
		if version := request.URL.Query().Get("version"); version != "" {
			operation.Version, err = strconv.ParseInt(version, 10, 64)
		} else {
			err = json.NewDecoder(request.Body).Decode(&operation)
		}
		if err != nil {
			return nil, err
		}
		results, err := g.writeOperations(request.Context(), []client.Operation{operation})
		if err != nil {
			return nil, err
		}
		return results[0], nil
	}
}

func (g *Gateway) handleGetDocument(request *http.Request) (any, error) {
	key := documentKey{request.PathValue("org"), request.PathValue("id")}
	if document := g.state.findDocument(key, request.URL.Query().Get("user")); document != nil {
		return document, nil
	}
	return nil, &client.Error{Status: http.StatusNotFound, Code: client.CodeNotFound, Detail: "no readable document " + key.id}
}
