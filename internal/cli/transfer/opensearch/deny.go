package opensearch

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

// denyQueryPrefix and a deny path are the name of the query that matches the hits with an indexed value there.
const denyQueryPrefix = "genswitch_deny:"

// denyRequest has the parts of a search that make each hit show what the index has at the deny paths.
type denyRequest struct {
	namedQueries []object
	fieldPaths   []string
}

// buildDenyRequest fails if the index has no field at one of paths.
func (x *Index) buildDenyRequest(ctx context.Context, paths []string) (request denyRequest, _ error) {
	for _, path := range paths {
		// The keys are the field and the objects around it, and then their types.
		var capabilities struct {
			Fields map[string]map[string]jsontext.Value `json:"fields"`
		}
		if err := x.callWithRetries(ctx, http.MethodGet, "_field_caps", url.Values{"fields": {path}}, nil, &capabilities); err != nil {
			return request, err
		}
		query, nestedPath := object{"exists": object{"field": path}}, ""
		for name, types := range capabilities.Fields {
			if types["nested"] != nil && isAtOrBelow(path, name) {
				nestedPath = max(nestedPath, name)
			}
		}
		if nestedPath != "" {
			query = object{"nested": object{"path": nestedPath, "query": query}}
		}
		types := capabilities.Fields[path]
		isKnown := types != nil
		// Every path below such an object counts as a field, even a misspelled one, and the parameter fields returns the whole object for it.
		if types["flat_object"] != nil || types["flattened"] != nil {
			hits, err := x.searchHits(ctx, url.Values{}, object{"query": query, "size": 1, "_source": false, "track_total_hits": false})
			if err != nil {
				return request, err
			}
			isKnown = len(hits) > 0
		} else {
			request.fieldPaths = append(request.fieldPaths, path)
		}
		if !isKnown {
			return request, fmt.Errorf("index %q has no field %q for the deny list", x.Name, path)
		}
		request.namedQueries = append(request.namedQueries, object{"constant_score": object{"filter": query, "_name": denyQueryPrefix + path}})
	}
	return request, nil
}

// addIndexedDenials adds what OpenSearch has indexed at each deny path to the values of _source, since its filters have used that. It
// differs for a multi-field, an alias, a target of copy_to, a normalizer, a null_value and a number in a string.
func (h *flatHit) addIndexedDenials(hit *hitJSON) error {
	for _, next := range h.mapping.rules {
		path := next.path
		if next.field != fieldDeny {
			continue
		}
		var indexed []jsontext.Value
		if field := hit.Fields[path]; field != nil {
			if err := json.Unmarshal(field, &indexed, lenientStrings); err != nil {
				return fmt.Errorf("%s in the hit's fields: %w", path, err)
			}
		}
		isListed := map[string]bool{}
		for _, value := range h.values[path] {
			principal, _ := formatPrincipal(path, value) // buildFields reports the error.
			isListed[principal] = true
		}
		for _, value := range indexed {
			// A float field returns a large integer of _source rounded, with an exponent. A null_value such as "none" may be no principal.
			principal, err := formatPrincipal(path, value)
			if err == nil && h.hasNull[path] {
				err = identifier.ValidatePrincipal(path, next.argument+principal)
			}
			if err == nil && !isListed[principal] {
				h.indexedDenials[path], isListed[principal] = append(h.indexedDenials[path], value), true
			}
		}
		var names []string
		_ = json.Unmarshal(hit.MatchedQueries, &names, lenientStrings) // Only a hit from a file has another form.
		if len(isListed) == 0 && !h.hasNull[path] && slices.Contains(names, denyQueryPrefix+path) {
			return fmt.Errorf("the index has a value at %s for the deny list, but _source omits it", path)
		}
	}
	return nil
}
