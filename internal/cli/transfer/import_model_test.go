package transfer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// The model has one user, one group and these documents and ACLs.
var (
	modelIDs  = []string{"a", "b"}
	modelACLs = []client.ACL{{}, {Allow: []string{"user:u"}}, {Allow: []string{"group:g"}}, {Allow: []string{"everyone"}, Deny: []string{"group:g"}}}
)

type modelDocument struct {
	acl client.ACL
	// attributesVersion is that of the last put or attribute update.
	textVersion, attributesVersion           int64
	awaitedVersion, awaitedAttributesVersion int64
}

// modelState applies operations as docs/api.md specifies.
type modelState struct {
	documents         [2]modelDocument
	isMember          bool
	membershipVersion int64
	// isMembershipClosed follows a withheld change of the membership.
	isMembershipClosed bool
}

func (s *modelState) isAllowed(document modelDocument) bool {
	allow := document.acl.Allow
	return slices.Contains(allow, "user:u") ||
		!s.isMembershipClosed && (s.isMember && slices.Contains(allow, "group:g") || !s.isMember && slices.Contains(allow, "everyone"))
}

// listReadableContents names each text and each version of the attributes that the user can read.
func (s *modelState) listReadableContents() (contents []string) {
	for index, document := range s.documents {
		if s.isAllowed(document) && document.textVersion >= document.awaitedVersion && document.attributesVersion >= document.awaitedAttributesVersion {
			contents = append(contents, fmt.Sprint(modelIDs[index], " text ", document.textVersion), fmt.Sprint(modelIDs[index], " attributes ", document.attributesVersion))
		}
	}
	return contents
}

func (d *modelDocument) awaitVersions(text, attributes int64) {
	d.awaitedVersion, d.awaitedAttributesVersion = max(d.awaitedVersion, text), max(d.awaitedAttributesVersion, attributes)
}

func (d *modelDocument) setACL(acl client.ACL, awaitedVersion, awaitedAttributesVersion int64) {
	if !slices.Equal(acl.Allow, d.acl.Allow) {
		d.awaitVersions(awaitedVersion, awaitedAttributesVersion)
	}
	if acl.Version > d.acl.Version {
		d.acl = acl
	}
}

func (s *modelState) applyOperation(operation client.Operation, isContentRefused bool) {
	if operation.ID == "" {
		if operation.Version > s.membershipVersion {
			s.isMember, s.membershipVersion = operation.Op == client.OpAddMember, operation.Version
		}
		return
	}
	document := &s.documents[slices.Index(modelIDs, operation.ID)]
	for _, edit := range operation.RefusedEdits {
		if edit.IsAttributeUpdate {
			operation.AwaitedAttributesVersion = max(operation.AwaitedAttributesVersion, edit.Version)
		} else {
			operation.AwaitedVersion = max(operation.AwaitedVersion, edit.Version)
		}
	}
	if operation.ACL != nil {
		document.setACL(*operation.ACL, operation.Version, 0)
	}
	switch {
	case operation.Op == client.OpSetACL:
		document.setACL(client.ACL{Version: operation.Version, Allow: operation.Allow}, operation.AwaitedVersion, operation.AwaitedAttributesVersion)
	case operation.Op == client.OpAwaitText:
		document.awaitVersions(max(operation.Version, operation.AwaitedVersion), operation.AwaitedAttributesVersion)
	case isContentRefused:
	case operation.Op == client.OpPut:
		document.textVersion = max(document.textVersion, operation.Version)
		fallthrough
	default:
		document.attributesVersion = max(document.attributesVersion, operation.Version)
	}
}

// modelCluster delays requests, refuses them or their lines, and loses responses. It checks the user's access after each line.
type modelCluster struct {
	mutex  sync.Mutex
	random *rand.Rand
	state  modelState
	// readableContents are those that the source has let the user read at any time.
	readableContents map[string]bool
	// mustStayVisible means that the source changes no permission.
	mustStayVisible bool
	faultCount      int
	trace           []string
	violation       string
}

func (c *modelCluster) drawFault(percent int) bool {
	const maxFaultCount = 12
	isFault := c.faultCount < maxFaultCount && c.random.IntN(100) < percent
	if isFault {
		c.faultCount++
	}
	return isFault
}

func (c *modelCluster) applyOperation(operation client.Operation, isContentRefused bool) {
	previousCount := len(c.state.listReadableContents())
	c.state.applyOperation(operation, isContentRefused)
	line, _ := json.Marshal(operation)
	c.trace = append(c.trace, fmt.Sprintf("%s isContentRefused=%t\n", line, isContentRefused))
	contents := c.state.listReadableContents()
	isLeaked := slices.ContainsFunc(contents, func(content string) bool { return !c.readableContents[content] })
	if c.violation == "" && (isLeaked || c.mustStayVisible && len(contents) < previousCount) {
		c.violation = fmt.Sprintf("the user reads %q after\n%s", contents, c.trace)
	}
}

// applyRequest orders the lines of one request as a router does. It knows nothing of other requests.
func (c *modelCluster) applyRequest(operations []client.Operation) (response client.BulkResponse) {
	// The empty ID stands for the membership.
	stoppedIDs := map[string]bool{}
	// failedIDs has the IDs of the placeholders. The empty one stands for all documents.
	failedIDs := map[string]bool{}
	var awaits []client.Operation
	for _, operation := range operations {
		item, isEdit := client.BulkItem{Status: http.StatusTooManyRequests}, operation.Op == client.OpPut || operation.Op == client.OpSetAttributes
		isNewerEdit := func(await client.Operation) bool {
			return await.ID == operation.ID && await.AwaitedAttributesVersion > operation.Version
		}
		switch {
		case operation.Op == client.OpPut && operation.Version == 0:
			item.Status, failedIDs[operation.ID] = http.StatusBadRequest, true
		case operation.Op != client.OpAwaitText && (failedIDs[operation.ID] || failedIDs[""] || operation.ID == "" && len(failedIDs) > 0):
			item.Status, item.Code = http.StatusFailedDependency, client.CodeWithheld
			c.state.isMembershipClosed = c.state.isMembershipClosed || operation.ID == ""
		case stoppedIDs[operation.ID] || stoppedIDs[""] || operation.ID == "" && len(stoppedIDs) > 0 || c.drawFault(5):
			stoppedIDs[operation.ID] = true
		case isEdit && (slices.ContainsFunc(awaits, isNewerEdit) || c.drawFault(60)):
			// A router refuses the later edits too, and their ACLs await all of them.
			for _, await := range awaits {
				if isNewerEdit(await) {
					c.applyOperation(await, false)
				}
			}
			if c.applyOperation(operation, true); operation.ACL != nil {
				item.ACLResult = client.ResultApplied
			}
			await := client.Operation{Op: client.OpAwaitText, ID: operation.ID, AwaitedAttributesVersion: operation.Version}
			if operation.Op == client.OpPut {
				await.Version = operation.Version
			}
			awaits = append(awaits, await)
		default:
			for ; operation.ID == "" && len(awaits) > 0; awaits = awaits[1:] {
				c.applyOperation(awaits[0], false)
			}
			c.applyOperation(operation, false)
			item.Status = http.StatusOK
		}
		response.Items = append(response.Items, item)
	}
	return response
}

func (c *modelCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return bulkTransport(nil).RoundTrip(request)
	}
	var operations []client.Operation
	for decoder := json.NewDecoder(request.Body); decoder.More(); {
		var operation client.Operation
		if err := decoder.Decode(&operation); err != nil {
			return nil, err
		}
		operations = append(operations, operation)
	}
	c.mutex.Lock()
	delay := time.Duration(c.random.Int64N(int64(100 * time.Millisecond)))
	c.mutex.Unlock()
	time.Sleep(delay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recorder := httptest.NewRecorder()
	if c.drawFault(15) {
		recorder.WriteHeader(http.StatusTooManyRequests)
	} else if err := json.NewEncoder(recorder).Encode(c.applyRequest(operations)); err != nil || c.drawFault(10) {
		return nil, io.ErrUnexpectedEOF
	}
	return recorder.Result(), nil
}

func generateSourceChange(random *rand.Rand, source *modelState, version int64, keepsPermissions bool) client.Operation {
	index := random.IntN(len(modelIDs))
	change, acl, kindCount := client.Operation{Op: client.OpPut, ID: modelIDs[index], Version: version}, modelACLs[random.IntN(len(modelACLs))], 6
	if keepsPermissions {
		acl, kindCount = source.documents[index].acl, 4
	}
	switch acl.Version = version; random.IntN(kindCount) {
	case 1:
		change.ACL = &acl
	case 5:
		change.ACL, change.Version = &acl, source.documents[index].textVersion
	case 2:
		change.Op = client.OpSetAttributes
	case 3:
		change.Op, change.Allow, change.Deny = client.OpSetACL, acl.Allow, acl.Deny
	case 4:
		if change.Op, change.ID = client.OpAddMember, ""; source.isMember {
			change.Op = client.OpRemoveMember
		}
	}
	return change
}

func TestImportUnderOverloadShowsOnlyWhatTheSourceAllowed(t *testing.T) {
	runModelImports(t, false)
}

func TestImportOfARecordWithoutIDShowsOnlyWhatTheSourceAllowed(t *testing.T) {
	runModelImports(t, true)
}

// runModelImports imports random histories. With omitsID, one of the first changes of a document in each lacks its id.
func runModelImports(t *testing.T, omitsID bool) {
	const seedCount, changeCount = 400, 8
	options := newImportOptions(t, FormatNDJSON)
	fakeclock.RunTest(t, func(t *testing.T) {
		for seed := range uint64(seedCount) {
			random := rand.New(rand.NewPCG(seed, 0))
			source := modelState{isMember: random.IntN(2) == 0}
			for index := range source.documents {
				source.documents[index] = modelDocument{acl: modelACLs[random.IntN(len(modelACLs))], textVersion: 1, attributesVersion: 1}
			}
			cluster := &modelCluster{random: random, state: source, readableContents: map[string]bool{}, mustStayVisible: seed%8 == 0 && !omitsID}
			var input bytes.Buffer
			for version := int64(1); version <= changeCount+1; version++ {
				if version > 1 {
					change := generateSourceChange(random, &source, version, cluster.mustStayVisible)
					if source.applyOperation(change, false); omitsID && version == int64(2+seed%4) {
						change.ID = ""
					}
					require.NoError(t, json.NewEncoder(&input).Encode(change))
				}
				for _, content := range source.listReadableContents() {
					cluster.readableContents[content] = true
				}
			}
			options.batchRecordLimit = 1 + random.IntN(4)
			api := client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: cluster}), client.WithoutRetries())
			var reader io.Reader = bytes.NewReader(input.Bytes())
			if omitsID { // Such a file is refused whole.
				reader = newPipe(input.String())
			}
			summary, err := importReader(t.Context(), api, reader, options)
			require.NoError(t, err, "seed %d", seed)
			require.EqualValues(t, changeCount, summary.RecordCount)
			require.Empty(t, cluster.violation, "seed %d, input:\n%s", seed, &input)
			if !omitsID {
				require.Equal(t, source.listReadableContents(), cluster.state.listReadableContents(), "seed %d", seed)
			}
		}
	})
}
