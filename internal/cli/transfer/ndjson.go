package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/client"
)

// commutativeOps give the same state in any order, since the highest version wins. Every other
// operation, also one that this build does not know, is written in order.
var commutativeOps = []string{client.OpPut, client.OpDelete, client.OpSetAttributes, client.OpSetACL, client.OpAddMember, client.OpRemoveMember}

const opPrefix = `{"op":"`

// verbatimStrings leaves it to the router to decide which fields may hold half of a surrogate pair.
var verbatimStrings = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true))

func (r *record) setOp(op string) {
	r.isOrdered, r.isACL, r.isMemberAddition = !slices.Contains(commutativeOps, op), op == client.OpSetACL, op == client.OpAddMember
}

type ndjsonSource struct {
	options    *SourceOptions
	input      *bufio.Reader
	lineNumber int64
	// hasRecord is set once a line has been returned.
	hasRecord bool
	verifier  backupVerifier
	// framingCount counts the headers and trailers read.
	framingCount int
}

// readLine returns the next line that is neither blank nor the header or trailer of a backup.
func (s *ndjsonSource) readLine() ([]byte, error) {
	for {
		s.lineNumber++
		line, err := readBoundedLine(s.input)
		// Each of several concatenated files can start with a byte order mark.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))); err == io.EOF && len(line) == 0 {
			if err = s.verifier.checkEnd(); err == nil {
				return nil, io.EOF
			}
		}
		if err != nil && err != io.EOF {
			return nil, newLineError(s.lineNumber, err)
		}
		if len(line) == 0 {
			continue
		}
		isFraming, err := s.verifier.checkLine(line)
		if err != nil {
			return nil, newLineError(s.lineNumber, err)
		} else if !isFraming {
			return line, nil
		}
		s.framingCount++
	}
}

// verifyBackup reads input to its end if it starts with the header of a backup, or with what may remain of a damaged one.
func verifyBackup(ctx context.Context, input io.Reader, options *SourceOptions) error {
	text, decompressor, err := options.openText(input)
	if err != nil {
		return err
	}
	defer func() { _ = decompressor.Close() }()
	lines := &ndjsonSource{input: text}
	for isFirst := true; ; isFirst = false {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("verify the input: %w", err)
		}
		line, err := lines.readLine()
		if err != nil && err != io.EOF {
			return err
		} else if err == io.EOF || !isFirst && lines.framingCount == 0 && !bytes.Contains(line, []byte(`"position":"`)) {
			return nil
		}
	}
}

func (s *ndjsonSource) readRecord() (record, error) {
	text, err := s.readLine()
	if err == io.EOF && !s.hasRecord && s.framingCount == 0 {
		return record{}, errEmptyInput
	} else if err != nil {
		return record{}, err
	}
	if !s.hasRecord && (text[0] != '{' || len(text) == 1) {
		return record{}, newLineError(s.lineNumber, fmt.Errorf("%.40q is not a JSON object on one line; convert a JSON array with jq -c '.[]' and indented objects with jq -c ., or pass --format csv or --compression", text))
	}
	if !s.hasRecord && bytes.Contains(text, []byte("}\r{")) {
		return record{}, newLineError(s.lineNumber, errBareCR)
	}
	s.hasRecord = true
	result := record{lineNumber: s.lineNumber, text: text}
	if err := s.options.validateText(text); err != nil {
		result.setInvalid(err)
	} else if err := s.convertLine(&result); err != nil {
		result.setInvalid(err)
	}
	return result, nil
}

// inputLine has the fields that an import completes. The router validates all others.
type inputLine struct {
	Op      string         `json:"op"`
	Org     jsontext.Value `json:"org,omitzero"`
	ID      jsontext.Value `json:"id,omitzero"`
	Version jsontext.Value `json:"version,omitzero"`
	Allow   jsontext.Value `json:"allow,omitzero"`
	Deny    jsontext.Value `json:"deny,omitzero"`
	ACL     jsontext.Value `json:"acl,omitzero"`
	Others  jsontext.Value `json:",embed"`
}

// hasPosition reports whether the line is a change of the feed.
func (l *inputLine) hasPosition() bool {
	var change struct {
		Position string `json:"position"`
	}
	return json.Unmarshal(l.Others, &change, verbatimStrings) == nil && change.Position != ""
}

func (s *ndjsonSource) convertLine(result *record) (err error) {
	// The lines of a backup need no decoding. The router rejects a second "op".
	if rest, hasOp := bytes.CutPrefix(result.text, []byte(opPrefix)); hasOp && s.verifier.digest != nil && s.options.Org == "" {
		op, _, _ := bytes.Cut(rest, []byte(`"`))
		result.line = result.text
		result.setOp(string(op))
		return nil
	}
	var line inputLine
	if err := json.Unmarshal(result.text, &line, verbatimStrings); err != nil {
		return fmt.Errorf("expected one JSON object: %.300s", err)
	}
	if line.Org, err = s.completeOrg(quoteInteger(line.Org)); err != nil {
		return err
	}
	if line.ID = quoteInteger(line.ID); line.Version.Kind() == '0' {
		line.Version = jsontext.Value(trimZeroFraction(string(line.Version)))
	}
	if line.Op == "" {
		if err := s.completeDocument(&line, result); err != nil {
			return err
		}
	} else if line.Op == client.OpPut && len(line.ACL) == 0 && !line.hasPosition() {
		// An ACL with the version of the content could supersede that of a set_acl line.
		if result.hasNoACL = true; len(s.options.Allow) > 0 {
			return errors.New(`--allow does not apply to a line with op, and this put has no acl; add one, or remove "op" or --allow`)
		}
	}
	result.setOp(line.Op)
	result.line, err = json.Marshal(&line, verbatimStrings)
	return err
}

func (s *ndjsonSource) completeOrg(value jsontext.Value) (jsontext.Value, error) {
	var org string
	if !isAbsent(value) && json.Unmarshal(value, &org) != nil {
		return nil, fmt.Errorf("org is %.80s, expected a string", []byte(value))
	}
	org, err := s.options.resolveOrg(org)
	if err != nil {
		return nil, err
	}
	return json.Marshal(org)
}

// checkDocumentFields refuses the unknown fields of a plain document. A router would accept those of the feed, such as position.
func (l *inputLine) checkDocumentFields() error {
	if len(l.Others) == 0 {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(l.Others), verbatimStrings)
	_, err := decoder.ReadToken()
	for ; err == nil && decoder.PeekKind() == '"'; err = decoder.SkipValue() {
		name, err := decoder.ReadToken()
		if err != nil {
			return err
		} else if !slices.Contains([]string{"title", "body", "attributes"}, name.String()) {
			return fmt.Errorf("unknown field %.80q", name.String())
		}
	}
	return err
}

// completeDocument turns a plain document into a put. Its allow and deny become an ACL of the same version.
func (s *ndjsonSource) completeDocument(line *inputLine, result *record) (err error) {
	if err := line.checkDocumentFields(); err != nil {
		return err
	}
	line.Op = client.OpPut
	if isAbsent(line.Version) {
		line.Version = strconv.AppendInt(nil, s.options.Version, 10)
	}
	hasLists := !isAbsent(line.Allow) || !isAbsent(line.Deny)
	if !isAbsent(line.ACL) && hasLists {
		return errors.New("the document has both acl and allow or deny; keep one of them")
	}
	// SQL aggregates write an empty list as null, so a null allow list or ACL means nobody.
	statesReaders := len(line.Allow) > 0 || len(line.ACL) > 0
	result.hasNoACL = !statesReaders && !hasLists && len(s.options.Allow) == 0
	if isAbsent(line.ACL) && !result.hasNoACL {
		acl := struct {
			Version jsontext.Value `json:"version"`
			Allow   []string       `json:"allow"`
			Deny    jsontext.Value `json:"deny,omitzero"`
		}{Version: line.Version, Deny: line.Deny}
		if !statesReaders {
			acl.Allow = s.options.Allow
		} else if !isAbsent(line.Allow) && json.Unmarshal(line.Allow, &acl.Allow) != nil {
			return fmt.Errorf("allow is %.80s, expected an array of principals", []byte(line.Allow))
		}
		line.ACL, err = json.Marshal(acl)
	}
	var acl struct {
		Allow []jsontext.Value `json:"allow"`
	}
	result.hasNoReaders = !result.hasNoACL && json.Unmarshal(line.ACL, &acl) == nil && len(acl.Allow) == 0
	line.Allow, line.Deny = nil, nil
	return err
}

func isAbsent(value jsontext.Value) bool { return cmp.Or(value.Kind(), 'n') == 'n' }

// quoteInteger turns the identifier 17 into "17", with every digit kept.
func quoteInteger(value jsontext.Value) jsontext.Value {
	if digits := trimZeroFraction(string(value)); value.Kind() == '0' && !strings.ContainsAny(digits, ".eE") {
		return jsontext.Value(strconv.Quote(digits))
	}
	return value
}
