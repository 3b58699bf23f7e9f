package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/genswitch/genswitch/client"
)

// maxSourceBytes is the router's limit for the request that completes a repair.
const maxSourceBytes = 64 << 20

// readSource runs arguments, and returns their output as UTF-8.
func readSource(ctx context.Context, command *cobra.Command, arguments []string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	source.Stdin, source.Stderr = command.InOrStdin(), command.ErrOrStderr()
	pipe, err := source.StdoutPipe()
	if err == nil {
		err = source.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", arguments[0], err)
	}
	// A child of the killed process may hold the other end.
	context.AfterFunc(ctx, func() { _ = pipe.Close() })
	output, err := io.ReadAll(io.LimitReader(transform.NewReader(pipe, unicode.BOMOverride(transform.Nop)), maxSourceBytes+1))
	if err = cmp.Or(ctx.Err(), err); len(output) > maxSourceBytes {
		err = fmt.Errorf("its output exceeds the limit of %d bytes", maxSourceBytes)
		cancel()
	}
	if err := cmp.Or(err, source.Wait()); err != nil {
		return nil, fmt.Errorf("run %s: %w", arguments[0], err)
	}
	return output, nil
}

// sourceLine is a bulk line for the register of kind.
type sourceLine struct {
	kind string
	text []byte
}

// lineMembers keeps the values of a line verbatim, so that the router sees everything that it would refuse.
type lineMembers map[string]jsontext.Value

func (m lineMembers) getString(name string) (value string) {
	_ = json.Unmarshal(m[name], &value) // Any other value differs from the expected string.
	return value
}

// getVersion returns 0 unless the version is an integer or a decimal string.
func (m lineMembers) getVersion() int64 {
	version, _ := strconv.ParseInt(strings.Trim(string(m["version"]), `"`), 10, 64)
	return version
}

func (m lineMembers) setString(name, value string) {
	m[name], _ = jsontext.AppendQuote(nil, value) // The router has accepted value as UTF-8.
}

var registerKindsByOp = map[string]string{
	client.OpPut: client.RegisterContent, client.OpDelete: client.RegisterContent, client.OpSetACL: client.RegisterACL,
	client.OpAddMember: client.RegisterMembership, client.OpRemoveMember: client.RegisterMembership, client.OpSetSynonyms: client.RegisterSynonyms,
}

// parseSourceLines returns the lines in the order of writing: a register opens only once the other has its current value.
func (r *repair) parseSourceLines(output []byte, states []client.RegisterState) (lines []sourceLine, err error) {
	linesByKind, err := r.decodeSourceLines(output)
	if err != nil {
		return nil, err
	}
	if put := linesByKind[client.RegisterContent]; r.tokens[client.RegisterACL] != "" && linesByKind[client.RegisterACL] == nil && put["acl"].Kind() == '{' {
		acl := lineMembers{"org": put["org"], "id": put["id"], "awaited_version": put["version"]}
		acl.setString("op", client.OpSetACL)
		if linesByKind[client.RegisterACL], err = acl, json.Unmarshal(put["acl"], &acl, jsontext.AllowInvalidUTF8(true)); err != nil {
			return nil, err
		}
	}
	for _, state := range states {
		line := linesByKind[state.Kind]
		if line == nil && state.Kind == client.RegisterACL {
			_ = json.Unmarshal(linesByKind[client.RegisterContent]["acl"], &line, jsontext.AllowInvalidUTF8(true)) // Any other value has no version.
		}
		if err := r.checkKeptValue(state, line.getVersion()); err != nil {
			return nil, err
		}
	}
	var completions []sourceLine
	for _, kind := range []string{client.RegisterContent, client.RegisterACL, client.RegisterMembership, client.RegisterSynonyms} {
		text, err := json.Marshal(linesByKind[kind], json.Deterministic(true), jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true))
		switch _, hasLine := linesByKind[kind]; {
		case err != nil:
			return nil, err
		case hasLine && r.tokens[kind] != "":
			completions = append(completions, sourceLine{kind, text})
		case hasLine:
			lines = append(lines, sourceLine{kind, text})
		case r.tokens[kind] != "":
			return nil, fmt.Errorf("no line has the value of the %s", kind)
		}
	}
	return append(lines, completions...), nil
}

// decodeSourceLines adds the names of r to the lines that omit them.
func (r *repair) decodeSourceLines(output []byte) (map[string]lineMembers, error) {
	linesByKind := map[string]lineMembers{}
	for decoder := jsontext.NewDecoder(bytes.NewReader(output), jsontext.AllowInvalidUTF8(true)); ; {
		var line lineMembers
		if err := json.UnmarshalDecode(decoder, &line); errors.Is(err, io.EOF) {
			return linesByKind, nil
		} else if err != nil {
			return nil, fmt.Errorf("expected bulk lines: %w", err)
		}
		kind := registerKindsByOp[line.getString("op")]
		if kind == "" {
			return nil, fmt.Errorf("op is %.40q, expected put, delete, set_acl, add_member, remove_member or set_synonyms", line.getString("op"))
		} else if linesByKind[kind] != nil {
			return nil, fmt.Errorf("two lines have a value of the %s", kind)
		}
		for name, expected := range map[string]string{"org": r.org, "id": r.target.ID, "group": r.target.Group, "principal": r.target.Principal} {
			if line[name] != nil && line.getString(name) != expected {
				return nil, fmt.Errorf("%s is %.300s, expected %q", name, line[name], expected)
			} else if expected != "" {
				line.setString(name, expected)
			}
		}
		linesByKind[kind] = line
	}
}
