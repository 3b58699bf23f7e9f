package router

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// This file protects the senders that were written before lines were withheld.

// errRefusedMark fails a whole request. Its sender expects the mark to close a register, and would omit it from later requests.
var errRefusedMark = newInvalidError(`the field "refused" no longer closes a register: ` +
	"upgrade genswitch import, or repeat the failed line before each line that relies on it")

// isEarlierGoClient recognizes package client before it named itself. Unlike other users of net/http, it accepts no compression.
// It sent no query parameter either.
func isEarlierGoClient(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "Go-http-client/") && request.Header.Get("Accept-Encoding") == "" && request.URL.RawQuery == ""
}

// convertForEarlierImport replaces the status 424, after which the importer of that release would send dependent lines in later
// requests. After 400 it protects those, and after 429 it repeats a line behind the edits that the line names.
func convertForEarlierImport(item *bulkItem, outcome *api.BulkItem) {
	if !item.isFromEarlierClient || outcome.Code != string(apierror.Withheld) {
		return
	}
	if outcome.Status = http.StatusBadRequest; item.hasRefusedEdits {
		outcome.Status = http.StatusTooManyRequests
	}
}

// isIgnoredForEarlierFeeder reports whether text names an organization or a membership that cannot exist. The feeder of that release
// repeats such a line with the same later ones indefinitely, and no router of that release protected anything after it.
func isIgnoredForEarlierFeeder(request *http.Request, text []byte) bool {
	var line struct {
		Op        string `json:"op"`
		Org       string `json:"org"`
		Group     string `json:"group"`
		Principal string `json:"principal"`
	}
	if !isEarlierGoClient(request) || json.Unmarshal(text, &line) != nil {
		return false
	}
	membership := &pb.Operation{Kind: kindAddMember, Id: line.Group, Principal: line.Principal}
	return identifier.Validate("org", line.Org) != nil || (line.Op == api.OpAddMember || line.Op == api.OpRemoveMember) &&
		cmp.Or(identifier.Validate("group", line.Group), identifier.ValidatePrincipal("principal", line.Principal), rejectPrefixedIDs(membership)) != nil
}
