package router

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	sectionedPut = `{"op":"put","org":"a","id":"1","version":7,"title":"","body":"printer","sections":{"audit":"","notes":"refund \"ü\""},"attributes":{},` +
		`"acl":{"version":3,"allow":["everyone"],"deny":[],"sections":{"notes":{"allow":["group:a","group:b"],"deny":[]}}}}`
	sectionedACL = `{"op":"set_acl","org":"a","id":"1","version":4,"sections":{"notes":{"allow":[],"deny":["user:a"]}},"allow":["everyone"],"deny":[]}`
)

func TestFeedLineRepeatsTheSectionsOfItsBulkLine(t *testing.T) {
	for line, expected := range map[string]string{
		sectionedPut: sectionedPut,
		sectionedACL: sectionedACL,
		`{"op":"put","org":"a","id":"1","version":7,"body":"printer","sections":{"notes":"refund \"\u00fc\"","absent":null,"audit":""},` +
			`"acl":{"version":3,"allow":["everyone"],"sections":{"absent":null,"notes":{"allow":["group:b","group:a","group:b"],"deny":null}}}}`: sectionedPut,
	} {
		operation, err := parseLine([]byte(line))
		require.NoError(t, err)
		formatted, err := formatLine(operation)
		require.NoError(t, err)
		actual, err := json.Marshal(&formatted)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		if content := operation.Content; content != nil {
			require.Equal(t, document.HashContent(content.TextDigest, content.Attributes), document.HashEditJSON([]byte(line)))
		}
	}
}

func TestInvalidSectionsAreRefusedWithTheirField(t *testing.T) {
	repeatMembers := func(count int, format string) string {
		members := make([]string, count)
		for index := range members {
			members[index] = fmt.Sprintf(format, index)
		}
		return strings.Join(members, ",")
	}
	const put, setACL = `"op":"put",`, `"op":"set_acl",`
	halfText, halfList := strings.Repeat("a", document.MaxTextBytes/2), repeatMembers(identifier.MaxACLPrincipals/2, `"user:%d"`)
	for members, expected := range map[string]string{
		put + `"sections":["a"]`:                                                                      "sections must be a JSON object",
		put + `"sections":{"notes":["a"]}`:                                                            "sections.notes must be a string",
		put + `"sections":{"notes":{"allow":["everyone"]}}`:                                           "acl.sections",
		put + `"sections":{"notes":"a","notes":"b"}`:                                                  "duplicate",
		put + `"sections":{"private notes":"a"}`:                                                      `the name "private notes"`,
		put + `"sections":{"":"a"}`:                                                                   `the name ""`,
		put + `"sections":{"` + strings.Repeat("a", 65) + `":"a"}`:                                    "1 to 64",
		put + `"sections":{` + repeatMembers(33, `"s%d":""`) + `}`:                                    "the limit of 32",
		put + `"body":"` + halfText + `","sections":{"a":"a` + halfText + `"}`:                        "title, body and sections have 8388609 bytes",
		put + `"acl":{"version":1,"sections":{"notes":"group:a"}}`:                                    "acl.sections.notes must be an object",
		put + `"acl":{"version":1,"sections":{"notes":{"allow":["ann"]}}}`:                            `acl.sections.notes.allow has the principal "ann"`,
		setACL + `"sections":{"notes":{"denied":["user:a"]}}`:                                         `unknown field "sections.notes.denied"`,
		setACL + `"sections":{"notes":{"deny":"user:a"}}`:                                             "sections.notes.deny must be an array",
		setACL + `"sections":{"notes":{"deny":[null]}}`:                                               `sections.notes.deny has the principal ""`,
		setACL + `"sections":{"notes":{"deny":["user:user:a"]}}`:                                      "two prefixes",
		setACL + `"sections":{"notes":{"deny":["user:\ud83d"]}}`:                                      "invalid JSON",
		setACL + `"sections":{` + repeatMembers(33, `"s%d":{}`) + `}`:                                 "the limit of 32",
		setACL + `"allow":["everyone",` + halfList + `],"sections":{"a":{"deny":[` + halfList + `]}}`: "the limit of 10000 principals",
		`"op":"set_attributes","attributes":{},"sections":{}`:                                         `unknown field "sections"`,
	} {
		_, err := parseLine([]byte(`{"org":"a","id":"1","version":1,` + members + "}"))
		require.ErrorContains(t, err, expected, "%.100s", members)
	}
	operation, err := parseLine([]byte(`{"org":"a","id":"1","version":1,` + put + `"sections":{"a":"\ud83d",` + repeatMembers(31, `"s%d":""`) + "}}"))
	require.NoError(t, err)
	sections, err := document.DecodeSections(operation.Content.Text, 1)
	require.NoError(t, err)
	require.Equal(t, "\ufffd", string(sections[0].Text))
}

func TestContentFilterKeepsTheListsOfSections(t *testing.T) {
	expected := strings.NewReplacer("printer", "", `refund \"ü\"`, "").Replace(sectionedPut) + "\n" + sectionedACL
	for _, partBytes := range []int{1, 3, 1000} {
		require.Equal(t, expected, string(filterInParts([]byte(sectionedPut+"\n"+sectionedACL), partBytes, true)))
	}
}

func TestSectionsNeedClusterVersion3(t *testing.T) {
	writeCount := 0
	node := &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		writeCount += len(request.Operations)
		return acknowledgeWrite(request), nil
	}}
	f := startFixture(t, node)
	requests := map[string]string{
		"PUT /v1/orgs/a/documents/1":       `{"version":1,"sections":{"notes":"a"}}`,
		"PUT /v1/orgs/a/documents/2":       `{"version":1,"acl":{"version":1,"sections":{"notes":{}}}}`,
		"PUT /v1/orgs/a/documents/1/acl":   `{"version":1,"sections":{"notes":{}}}`,
		"POST /v1/orgs/a/repairs/complete": `{"repair_token":"1","write":` + sectionedPut + "}",
		"POST /v1/bulk":                    sectionedPut,
	}
	for target, body := range requests {
		_, text := f.sendRequest(target, strings.NewReader(body))
		require.Contains(t, text, `"status":409,"code":"upgrade_blocked"`, target)
	}
	node.runLocked(func() { require.Zero(t, writeCount) })
	f.finalizeUpgrade()
	for target, body := range requests {
		_, text := f.sendRequest(target, strings.NewReader(body))
		require.Contains(t, text, `"result":"applied"`, target)
	}
}
