package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

var (
	historyIDs  = []string{"a", "b"}
	historyACLs = []client.ACL{{}, {Allow: []string{"user:eve"}}, {Allow: []string{"group:g"}}, {Allow: []string{"everyone"}, Deny: []string{"group:g"}}}
)

// sourceDocument has the versions that its text and its attributes name.
type sourceDocument struct {
	text, attributes int64
	acl              client.ACL
}

// sourceHistory is the random changes of one organization, and what the user eve may read.
type sourceHistory struct {
	org       string
	documents map[string]*sourceDocument
	isMember  bool
	// wasReadable has each text and each version of the attributes that eve could read at some time.
	wasReadable map[string]bool
	initial     []client.Operation
	lines       []*historyLine
}

// historyLine is sent as mistake, or as mistakenText, until it is corrected.
type historyLine struct {
	client.Operation
	mistake      *client.Operation
	mistakenText string
	isWritten    bool
}

func (l *historyLine) getOperation() client.Operation {
	if l.mistake != nil {
		return *l.mistake
	}
	return l.Operation
}

func (l *historyLine) hasMistake() bool { return l.mistake != nil || l.mistakenText != "" }

func (l *historyLine) formatText() string {
	if l.mistakenText != "" {
		return l.mistakenText + "\n"
	}
	text, _ := json.Marshal(l.getOperation())
	return string(text) + "\n"
}

func (h *sourceHistory) listReadable(id string) []string {
	document := h.documents[id]
	allow := document.acl.Allow
	if document.text == 0 || !slices.Contains(allow, "user:eve") && !slices.Contains(allow, map[bool]string{true: "group:g", false: "everyone"}[h.isMember]) {
		return nil
	}
	return []string{fmt.Sprint(id, " text ", document.text), fmt.Sprint(id, " attributes ", document.attributes)}
}

// applyChange makes a change of kind, which is below 8, to the source, and returns its line.
func (h *sourceHistory) applyChange(kind int, id string, acl client.ACL, version int64) client.Operation {
	change, document := client.Operation{Op: client.OpPut, Org: h.org, ID: id, Version: version}, h.documents[id]
	switch acl.Version = version; kind {
	case 0, 1:
		if change.Body, document.text = fmt.Sprint(id, " text ", version), version; kind == 0 {
			change.ACL, document.acl = &acl, acl
		}
		change.Attributes, document.attributes = client.Attributes{"a": fmt.Sprint(id, " attributes ", version)}, version
	case 2:
		change.Op, change.Attributes, document.attributes = client.OpSetAttributes, client.Attributes{"a": fmt.Sprint(id, " attributes ", version)}, version
	case 3, 4:
		change.Op, change.Allow, change.Deny, document.acl = client.OpSetACL, acl.Allow, acl.Deny, acl
	case 5:
		change.Op, document.text = client.OpDelete, 0
	default:
		change.Op, change.ID, change.Group, change.Principal, h.isMember = []string{client.OpAddMember, client.OpRemoveMember}[kind-6], "", "g", "user:eve", kind == 6
	}
	for id := range h.documents {
		for _, content := range h.listReadable(id) {
			h.wasReadable[content] = true
		}
	}
	return change
}

// textMistakes replace a part of a line. The last one leaves its organization unknown.
var textMistakes = [][2]string{
	{`"version":`, `"subject":1,"version":`}, {`"version":`, `"version":-`}, {`{"op":`, `{"group":42,"op":`}, {`"op":"`, `"op":"X`},
	{`"version":`, `"version":NaN,"x":`}, {`"id":`, `"Id":`}, {`"acl":`, `"ACL":`}, {`"org":`, `"Org":`},
}

// drawMistake makes line invalid, or lets it reuse the version of its register's initial value.
func (l *historyLine) drawMistake(random *rand.Rand, sender string, isFirstOfDocument bool) {
	mistake := l.Operation
	switch choice := random.IntN(4); {
	case choice == 0 && isFirstOfDocument && mistake.ACL != nil:
		mistake.ACL = &client.ACL{Version: 1, Allow: mistake.ACL.Allow, Deny: mistake.ACL.Deny}
	case choice <= 1 && isFirstOfDocument && mistake.ID != "" && mistake.Op != client.OpDelete:
		mistake.Version = 1
	case sender == "client":
		*[]*string{&mistake.Title, &mistake.ID, &mistake.Op, &mistake.Org}[random.IntN(4)] += "\xff"
	default:
		// All histories share one import.
		replacement := textMistakes[random.IntN(len(textMistakes)-map[string]int{"import": 1}[sender])]
		if text := strings.TrimSpace(l.formatText()); strings.Contains(text, replacement[0]) {
			l.mistakenText = strings.Replace(text, replacement[0], replacement[1], 1)
		}
		return
	}
	l.mistake = &mistake
}

const historyLineCount = 5

func newSourceHistory(sender string, seed uint64) *sourceHistory {
	h := &sourceHistory{org: fmt.Sprint(sender, seed), documents: map[string]*sourceDocument{"a": {}, "b": {}}, wasReadable: map[string]bool{}}
	random, isChanged := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
	drawACL := func() client.ACL { return historyACLs[random.IntN(len(historyACLs))] }
	h.initial = []client.Operation{h.applyChange(6+random.IntN(2), "a", client.ACL{}, 1), h.applyChange(0, "a", drawACL(), 1), h.applyChange(0, "b", drawACL(), 1)}
	for index := range 2 + random.IntN(historyLineCount-1) {
		kind := random.IntN(8)
		if seed%4 == 0 && index < 2 {
			// A put with an ACL after a failed change of the membership is too rare otherwise.
			kind = []int{map[bool]int{false: 6, true: 7}[h.isMember], 0}[index]
		}
		line := &historyLine{Operation: h.applyChange(kind, historyIDs[random.IntN(2)], drawACL(), int64(index+2))}
		if index == 0 || random.IntN(5) == 0 {
			line.drawMistake(random, sender, !isChanged[line.ID])
		}
		h.lines, isChanged[line.ID] = append(h.lines, line), true
	}
	return h
}

// sendHistories sends the lines that are not written yet. An import repeats all, each in another batch than the previous one of its history.
func (f *fixture) sendHistories(sender string, histories []*sourceHistory) {
	if sender == "import" {
		var input strings.Builder
		for index := range historyLineCount {
			for _, h := range histories {
				if index < len(h.lines) {
					input.WriteString(h.lines[index].formatText())
				}
			}
			input.WriteString(otherBatches)
		}
		exitCode, output := f.importLines(input.String())
		// A line that reuses a version may be a duplicate, or superseded.
		require.True(f.t, exitCode == 0 || exitCode == 5 && slices.ContainsFunc(histories, (*sourceHistory).hasMistake), "exit code %d: %s", exitCode, output)
		return
	}
	for _, h := range histories {
		pending := slices.DeleteFunc(slices.Clone(h.lines), func(line *historyLine) bool { return line.isWritten })
		var operations []client.Operation
		var body string
		for _, line := range pending {
			operations, body = append(operations, line.getOperation()), body+line.formatText()
		}
		send := func() (*client.BulkResponse, error) { return f.api.WriteBulkLines(f.ctx, []byte(body)) }
		if sender == "client" {
			send = func() (*client.BulkResponse, error) { return f.api.WriteBulk(f.ctx, operations) }
		}
		response, err := send()
		require.NoError(f.t, err)
		for i, item := range response.Items {
			pending[i].isWritten = item.Status == http.StatusOK && !pending[i].hasMistake()
		}
	}
}

func (h *sourceHistory) hasMistake() bool {
	return slices.ContainsFunc(h.lines, (*historyLine).hasMistake)
}

// checkHistory requires that eve reads only what the source has allowed her, and nothing that a line without a mistake has revoked.
func (f *fixture) checkHistory(h *sourceHistory) {
	description := h.org + "\n"
	for _, line := range h.lines {
		description += line.formatText()
	}
	hasMistakenPermission := slices.ContainsFunc(h.lines, func(line *historyLine) bool { return line.hasMistake() && (line.ACL != nil || line.Attributes == nil) })
	for _, id := range historyIDs {
		var readable []string
		document, err := callUntilAnswered(f.ctx, func() (*client.Document, error) { return f.api.GetDocumentAsUser(f.ctx, h.org, id, "eve") })
		if !client.HasCode(err, client.CodeNotFound) {
			require.NoError(f.t, err)
			readable = []string{document.Body, fmt.Sprint(document.Attributes["a"])}
		}
		for _, content := range readable {
			require.True(f.t, h.wasReadable[content], "eve reads %q after %s", content, description)
			require.True(f.t, hasMistakenPermission || h.listReadable(id) != nil, "eve reads the revoked %q after %s", content, description)
		}
		if !h.hasMistake() {
			require.Equal(f.t, h.listReadable(id), readable, description)
		}
	}
}

// Each round corrects one mistake of every history, in a random order.
func TestFailedLinesExposeNothingAndTheirCorrectionsConverge(t *testing.T) {
	const seedCount = 250
	config, historiesBySender := localcluster.Config{RouterCount: 1, PartitionCount: 1, SplitOrgs: map[string]int{}}, map[string][]*sourceHistory{}
	var initial []client.Operation
	for _, sender := range []string{"router", "client", "import"} {
		for seed := range uint64(seedCount) {
			h := newSourceHistory(sender, seed)
			if historiesBySender[sender], initial = append(historiesBySender[sender], h), append(initial, h.initial...); seed%100 == 0 {
				config.SplitOrgs[h.org] = 2
			}
		}
	}
	f := startParallelFixture(t, config)
	response, err := f.api.WriteBulk(f.ctx, initial)
	require.NoError(t, err)
	require.False(t, response.Errors)
	for sender, histories := range historiesBySender {
		for random := rand.New(rand.NewPCG(1, 1)); len(histories) > 0; {
			f.sendHistories(sender, histories)
			histories = slices.DeleteFunc(histories, func(h *sourceHistory) bool {
				f.checkHistory(h)
				mistaken := slices.DeleteFunc(slices.Clone(h.lines), func(line *historyLine) bool { return !line.hasMistake() })
				if len(mistaken) > 0 {
					corrected := mistaken[random.IntN(len(mistaken))]
					corrected.mistake, corrected.mistakenText = nil, ""
				}
				return len(mistaken) == 0
			})
		}
	}
}
