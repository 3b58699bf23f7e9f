package router

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/jsonitems"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/withholding"
)

// This file protects the senders that were written before lines were withheld.

// errRefusedMark fails a whole request. Its sender expects the mark to close a register, and would omit it from later requests.
var errRefusedMark = newInvalidError(`the field "refused" no longer closes a register: ` +
	"upgrade genswitch import, or repeat the failed line before each line that relies on it")

// hasRefusedMark finds errRefusedMark before the first window is written, after which the request could not get 400.
func hasRefusedMark(body []byte) bool {
	for line := range bytes.Lines(body) {
		// The name of a member can be escaped.
		if bytes.Contains(line, []byte(`"refused"`)) || bytes.Contains(line, []byte(`\u00`)) {
			var mark struct {
				Refused bool `json:"refused"`
			}
			if prefix, _ := jsonitems.Truncate(line); json.Unmarshal(prefix, &mark) == nil && mark.Refused {
				if _, err := parseLine(line); errors.Is(err, errRefusedMark) {
					return true
				}
			}
		}
	}
	return false
}

// isEarlierGoClient recognizes package client before it named itself. Unlike other users of net/http, it accepts no compression.
// It sent no query parameter either.
func isEarlierGoClient(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "Go-http-client/") && request.Header.Get("Accept-Encoding") == "" && request.URL.RawQuery == ""
}

// getWithheldStatus returns the status of operation's line if it is withheld. The importer of that release takes 424 for the outcome of
// a line with refused_edits, and would send grants that rely on it. After 429 it repeats the line behind the edits that it names.
// After 400 it awaits an edit by its content, which protects more than the version in grant_awaits.
func getWithheldStatus(request *http.Request, operation *pb.Operation) int {
	switch {
	case len(operation.RefusedEdits) > 0 && request.Header.Get(api.WithholdingHeader) != "true":
		return http.StatusTooManyRequests
	case isEarlierGoClient(request):
		return http.StatusBadRequest
	default:
		return http.StatusFailedDependency
	}
}

// isIgnoredForEarlierClient reports whether the invalid line text, which has scope, names an organization, a document or a membership that cannot
// exist. The feeder of that release repeats such a line with the same later ones indefinitely, and no router of that release protected anything after it.
func isIgnoredForEarlierClient(request *http.Request, scope withholding.Scope, text []byte) bool {
	var line struct {
		Op        string `json:"op"`
		Org       string `json:"org"`
		Group     string `json:"group"`
		Principal string `json:"principal"`
	}
	switch {
	case !isEarlierGoClient(request):
		return false
	case scope.IsDocument && scope.ID == "":
		return true
	case json.Unmarshal(text, &line) != nil:
		return false
	}
	membership := &pb.Operation{Kind: kindAddMember, Id: line.Group, Principal: line.Principal}
	return identifier.Validate("org", line.Org) != nil || (line.Op == api.OpAddMember || line.Op == api.OpRemoveMember) &&
		cmp.Or(identifier.Validate("group", line.Group), identifier.ValidatePrincipal("principal", line.Principal), rejectPrefixedIDs(membership)) != nil
}
