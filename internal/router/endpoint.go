package router

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
)

// Limits of request bodies. Each has room for its largest valid content with every byte escaped.
const (
	maxSmallBodyBytes  = 64 << 10
	maxSearchBodyBytes = 1 << 20
	maxACLBodyBytes    = 16 << 20
	maxTextBodyBytes   = 64 << 20
	maxBulkBodyBytes   = 64 << 20
)

// endpoint is one operation of the API. openapi.json describes the same set.
type endpoint struct {
	method string
	// pattern has "{name}" for each segment that is an identifier.
	pattern string
	// access is required: without it, every request is forbidden.
	access accessRule
	class  requestClass
	handle func(*server, context.Context, *exchange) (response, error)
	// queryNames are the only query parameters allowed.
	queryNames []string
	// maxBodyBytes is 0 if the body must be empty or an empty object.
	maxBodyBytes int64
	// isLongRunning replaces requestTimeout with the handler's own timeouts.
	isLongRunning bool
	// hasPuts means that a refused request may have permission changes, which are written nevertheless.
	hasPuts bool
	// returnsQueries makes a GET an admin action, since it discloses what users searched for.
	returnsQueries bool

	segments []string
}

func (e *endpoint) getMaxBodyBytes() int64 { return max(e.maxBodyBytes, maxSmallBodyBytes) }

const (
	documentPattern   = "/v1/orgs/{org}/documents/{id}"
	memberPattern     = "/v1/orgs/{org}/groups/{group}/members/{principal}"
	generationPattern = "/v1/generations/{name}"
	restorePattern    = "/v1/restores/{id}"
	repairsPattern    = "/v1/orgs/{org}/repairs"
	synonymsPattern   = "/v1/orgs/{org}/synonyms"
	userTokensPattern = "/v1/orgs/{org}/user-tokens"
	tokenPattern      = "/v1/tokens/{id}"
	drainPattern      = "/v1/nodes/{name}/drain"
)

var endpoints = compileEndpoints([]*endpoint{
	{method: "POST", pattern: "/v1/orgs/{org}/search", access: accessOrgSearch, class: classQuery, handle: (*server).handleSearch, maxBodyBytes: maxSearchBodyBytes},
	{method: "POST", pattern: documentPattern + "/similar", access: accessOrgSearch, class: classQuery, handle: handleSimilar, maxBodyBytes: maxSearchBodyBytes},
	{method: "GET", pattern: documentPattern, access: accessOrgSearch, class: classQuery, handle: (*server).handleGetDocument, queryNames: []string{"user"}},
	{method: "PUT", pattern: documentPattern, access: accessOrgWrite, class: classEdit, handle: (*server).handlePutDocument, maxBodyBytes: maxTextBodyBytes, hasPuts: true},
	{method: "DELETE", pattern: documentPattern, access: accessOrgWrite, class: classPermission, handle: (*server).handleDeleteDocument, queryNames: []string{"version", "epoch"}},
	{method: "PUT", pattern: documentPattern + "/acl", access: accessOrgWrite, class: classPermission, handle: (*server).handleSetACL, maxBodyBytes: maxACLBodyBytes},
	{method: "GET", pattern: documentPattern + "/acl", access: accessOrgWrite, class: classQuery, handle: (*server).handleGetACL},
	{method: "PUT", pattern: documentPattern + "/attributes", access: accessOrgWrite, class: classEdit, handle: (*server).handleSetAttributes, maxBodyBytes: maxSearchBodyBytes},
	{method: "GET", pattern: "/v1/orgs/{org}/users/{id}/groups", access: accessOrgWrite, class: classQuery, handle: (*server).handleListGroups},
	{method: "GET", pattern: "/v1/orgs/{org}/groups/{group}/members", access: accessOrgWrite, class: classQuery, handle: (*server).handleListMembers, queryNames: []string{"after", "limit"}},
	{method: "PUT", pattern: memberPattern, access: accessOrgWrite, class: classPermission, handle: (*server).handleMembership, queryNames: []string{"version", "epoch"}},
	{method: "DELETE", pattern: memberPattern, access: accessOrgWrite, class: classPermission, handle: (*server).handleMembership, queryNames: []string{"version", "epoch", "verbatim"}},
	{method: "PUT", pattern: synonymsPattern, access: accessOrgWrite, class: classEdit, handle: handleSetSynonyms, maxBodyBytes: maxSearchBodyBytes},
	{method: "GET", pattern: synonymsPattern, access: accessOrgWrite, class: classQuery, handle: handleGetSynonyms},
	{method: "POST", pattern: "/v1/bulk", access: accessBulk, class: classBulk, handle: (*server).handleBulk, queryNames: []string{api.PlaceholdersParameter}, maxBodyBytes: maxBulkBodyBytes, isLongRunning: true, hasPuts: true},
	{method: "GET", pattern: "/v1/changes", access: accessFeed, class: classExport, handle: handleChanges, queryNames: []string{"after", "limit", "org", "shard", "snapshot"}, isLongRunning: true},
	{method: "POST", pattern: "/v1/cuts", access: accessFeed, class: classExport, handle: newCutHandler(handleBeginCut), queryNames: []string{"org"}, maxBodyBytes: maxSmallBodyBytes, isLongRunning: true},
	{method: "GET", pattern: "/v1/cuts/lines", access: accessFeed, class: classExport, handle: handleReadCutPage, queryNames: []string{"org", "cursor", "max_bytes"}, isLongRunning: true},
	{method: "POST", pattern: "/v1/cuts/advance", access: accessFeed, class: classExport, handle: newCutHandler(handleAdvanceCut), queryNames: []string{"org"}, maxBodyBytes: maxCutBodyBytes, isLongRunning: true},
	{method: "POST", pattern: "/v1/cuts/seal", access: accessFeed, class: classExport, handle: newCutHandler(handleSealCut), queryNames: []string{"org"}, maxBodyBytes: maxCutBodyBytes, isLongRunning: true},
	{method: "POST", pattern: "/v1/analyze", access: accessClusterAdmin, class: classExport, handle: (*server).handleAnalyze, maxBodyBytes: maxTextBodyBytes},

	{method: "POST", pattern: "/v1/generations", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleCreateGeneration, maxBodyBytes: maxSchemeBodyBytes},
	{method: "GET", pattern: "/v1/generations", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleListGenerations},
	{method: "GET", pattern: generationPattern, access: accessClusterAdmin, class: classAdmin, handle: (*server).handleGetGeneration, queryNames: []string{"cutover_sequence"}},
	{method: "DELETE", pattern: generationPattern, access: accessClusterAdmin, class: classAdmin, handle: (*server).handleDropGeneration, queryNames: []string{"force", "if_id", "if_epoch"}},
	{method: "POST", pattern: generationPattern + "/pause", access: accessClusterAdmin, class: classAdmin, handle: (*server).handlePauseGeneration, queryNames: []string{"if_id"}},
	{method: "POST", pattern: generationPattern + "/resume", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleResumeGeneration, queryNames: []string{"if_id"}},
	{method: "POST", pattern: generationPattern + "/verify", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleVerifyGeneration, isLongRunning: true},
	{method: "POST", pattern: generationPattern + "/cutover", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleCutover, maxBodyBytes: maxSearchBodyBytes, isLongRunning: true},
	{method: "POST", pattern: "/v1/rollback", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleRollback, maxBodyBytes: maxSearchBodyBytes, isLongRunning: true},
	{method: "POST", pattern: "/v1/estimate", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleEstimate, maxBodyBytes: maxSearchBodyBytes, isLongRunning: true},
	{method: "POST", pattern: "/v1/compare", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleCompare, maxBodyBytes: maxCompareBodyBytes, isLongRunning: true},
	{method: "GET", pattern: "/v1/queries/recent", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleListRecentQueries, returnsQueries: true},
	{method: "GET", pattern: "/v1/queries/summary", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleGetQuerySummary},
	{method: "POST", pattern: documentPattern + "/explain", access: accessOrgAdmin, class: classExport, handle: (*server).handleExplain, maxBodyBytes: maxSearchBodyBytes},
	{method: "GET", pattern: "/v1/route", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleGetRoute},
	{method: "GET", pattern: "/v1/cluster", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleGetCluster},
	{method: "GET", pattern: "/v1/upgrade", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleGetUpgradeStatus},
	{method: "POST", pattern: "/v1/upgrade/finalize", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleFinalizeUpgrade, maxBodyBytes: maxSmallBodyBytes, isLongRunning: true},
	{method: "POST", pattern: drainPattern, access: accessClusterAdmin, class: classAdmin, handle: (*server).handleDrain},
	{method: "DELETE", pattern: drainPattern, access: accessClusterAdmin, class: classAdmin, handle: (*server).handleDrain},
	{method: "POST", pattern: "/v1/orgs/{org}/split", access: accessOrgAdmin, class: classAdmin, handle: (*server).handleSplit, maxBodyBytes: maxSmallBodyBytes, isLongRunning: true},
	{method: "DELETE", pattern: "/v1/orgs/{org}", access: accessOrgAdmin, class: classAdmin, handle: (*server).handleEraseOrg},
	{method: "GET", pattern: "/v1/orgs/{org}/register", access: accessOrgAdmin, class: classAdmin, handle: (*server).handleGetRegister, queryNames: []string{"register", "id", "group", "principal"}},
	{method: "GET", pattern: repairsPattern, access: accessOrgAdmin, class: classExport, handle: (*server).handleListRepairs},
	{method: "POST", pattern: repairsPattern, access: accessOrgAdmin, class: classAdmin, handle: (*server).handleBeginRepair, maxBodyBytes: maxSmallBodyBytes},
	{method: "POST", pattern: repairsPattern + "/complete", access: accessOrgAdmin, class: classAdmin, handle: (*server).handleCompleteRepair, maxBodyBytes: maxTextBodyBytes},
	{method: "POST", pattern: "/v1/tokens", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleCreateToken, maxBodyBytes: maxSearchBodyBytes},
	{method: "GET", pattern: "/v1/tokens", access: accessClusterAdmin, class: classAdmin, handle: (*server).handleListTokens},
	{method: "DELETE", pattern: tokenPattern, access: accessClusterAdmin, class: classAdmin, handle: (*server).handleRevokeToken, queryNames: []string{"descendants"}, isLongRunning: true},
	{method: "POST", pattern: userTokensPattern, access: accessOrgSearch, class: classQuery, handle: (*server).handleCreateUserToken, maxBodyBytes: maxSmallBodyBytes},
	{method: "GET", pattern: "/v1/openapi.json", access: accessAnyToken, class: classQuery, handle: (*server).handleGetOpenAPI},

	{method: "GET", pattern: "/v1/backups", access: accessClusterAdmin, class: classAdmin, handle: handleListBackups, queryNames: []string{"url", "before", "limit"}, isLongRunning: true},
	{method: "PUT", pattern: "/v1/backup-tasks/{id}", access: accessClusterAdmin, class: classAdmin, handle: handleStartBackupTask, maxBodyBytes: maxSmallBodyBytes, isLongRunning: true},
	{method: "GET", pattern: "/v1/backup-tasks/{id}", access: accessClusterAdmin, class: classAdmin, handle: handleGetBackupTask},
	{method: "GET", pattern: "/v1/backup-schedules", access: accessClusterAdmin, class: classAdmin, handle: handleListBackupSchedules},
	{method: "PUT", pattern: "/v1/backup-schedules", access: accessClusterAdmin, class: classAdmin, handle: handleSetBackupSchedule, maxBodyBytes: maxSmallBodyBytes, isLongRunning: true},
	{method: "DELETE", pattern: "/v1/backup-schedules", access: accessClusterAdmin, class: classAdmin, handle: handleDeleteBackupSchedule, queryNames: []string{"url"}},
	{method: "GET", pattern: "/v1/restores", access: accessClusterAdmin, class: classAdmin, handle: handleListRestores},
	{method: "GET", pattern: restorePattern, access: accessClusterAdmin, class: classAdmin, handle: handleGetRestore},
	{method: "PUT", pattern: restorePattern, access: accessClusterAdmin, class: classAdmin, handle: handleCreateRestore, maxBodyBytes: maxSmallBodyBytes, isLongRunning: true},
	{method: "DELETE", pattern: restorePattern, access: accessClusterAdmin, class: classAdmin, handle: handleCancelRestore, queryNames: []string{"accept_data_loss"}},
	{method: "POST", pattern: restorePattern + "/upload", access: accessClusterAdmin, class: classAdmin, handle: handleStartUpload, maxBodyBytes: maxSmallBodyBytes},
	{method: "POST", pattern: restorePattern + "/lines", access: accessClusterAdmin, class: classRestore, handle: handleUploadLines, maxBodyBytes: backup.MaxLineBytes, queryNames: []string{"upload", "format", "stream", "offset"}, isLongRunning: true},
	{method: "POST", pattern: restorePattern + "/commit", access: accessClusterAdmin, class: classAdmin, handle: handleCommitUpload, maxBodyBytes: maxSmallBodyBytes},
	{method: "POST", pattern: restorePattern + "/activate", access: accessClusterAdmin, class: classAdmin, handle: handleActivateRestore, queryNames: []string{"accept_data_loss"}, isLongRunning: true},

	{method: "GET", pattern: "/healthz", access: accessPublic, class: classPublic, handle: (*server).handleHealth},
	{method: "GET", pattern: "/readyz", access: accessPublic, class: classPublic, handle: (*server).handleReadiness, queryNames: []string{"check"}},
})

func compileEndpoints(table []*endpoint) []*endpoint {
	for _, e := range table {
		e.segments = strings.Split(e.pattern, "/")
	}
	return table
}

// splitPath returns the segments of a path as they were sent. http.ServeMux does not fit here: it
// redirects paths with "." and ".." segments, and its own errors are not problem details.
func splitPath(location *url.URL) []string {
	// EscapedPath would ignore a RawPath that has an unescaped non-ASCII byte, and lose its "%2F".
	path := location.RawPath
	if path == "" {
		path = location.EscapedPath()
	}
	return strings.Split(path, "/")
}

// findEndpoint returns the matching endpoint or else the methods that the path allows.
func findEndpoint(method string, segments []string) (found *endpoint, allowedMethods []string) {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	for _, e := range endpoints {
		if !e.matchesPath(segments) {
			continue
		}
		if e.method == method {
			return e, nil
		}
		allowedMethods = append(allowedMethods, e.method)
	}
	return nil, allowedMethods
}

func (e *endpoint) matchesPath(segments []string) bool {
	if len(segments) != len(e.segments) {
		return false
	}
	for i, expected := range e.segments {
		if segments[i] != expected && !strings.HasPrefix(expected, "{") {
			return false
		}
	}
	return true
}

// oneStepRepair is the call of earlier releases, which could undo a revocation.
var oneStepRepair = compileEndpoints([]*endpoint{{pattern: "/v1/orgs/{org}/repair"}})[0]

func rejectPath(x *exchange, allowedMethods []string) response {
	if oneStepRepair.matchesPath(splitPath(x.request.URL)) {
		return buildProblem(newInvalidError("a repair has two steps: POST %s, read the value from the source system, and POST %[1]s/complete; `genswitch repair` does both", repairsPattern))
	}
	if len(allowedMethods) == 0 {
		return buildProblem(apierror.New(apierror.NotFound, "the API has no path %.200q", x.request.URL.Path))
	}
	allowed := strings.Join(allowedMethods, ", ")
	x.writer.Header().Set("Allow", allowed)
	return buildProblemWithStatus(http.StatusMethodNotAllowed,
		apierror.New(apierror.InvalidRequest, "method %.20q is not allowed for this path, expected %s", x.request.Method, allowed))
}
