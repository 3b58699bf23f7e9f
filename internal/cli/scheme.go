package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const schemeFlagUsage = "the scheme: a YAML or JSON `FILE`, a preset, - for standard input, or a JSON object"

func newSchemeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "scheme [FILE | PRESET]",
		Short:             "List the presets, or validate a scheme and print it with its defaults",
		Example:           "  genswitch scheme english > scheme.yaml",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeSchemes,
	}
	output := registerJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			schemes, rows := map[string]json.RawMessage{}, table{{"PRESET", "DESCRIPTION"}}
			for _, preset := range analysis.Presets {
				schemes[preset.Name], rows = json.RawMessage(preset.SchemeJSON), append(rows, []string{preset.Name, preset.Summary})
			}
			return output.printResult(schemes, rows)
		}
		scheme, err := loadScheme(arguments[0], command.InOrStdin())
		if err != nil {
			return err
		}
		if output.usesJSON {
			return output.printResult(scheme, nil)
		}
		var fields map[string]any
		if err := yaml.Unmarshal(scheme.EncodeJSON(), &fields); err != nil {
			return err
		}
		encoder := yaml.NewEncoder(command.OutOrStdout())
		encoder.SetIndent(2)
		return errors.Join(encoder.Encode(fields), encoder.Close())
	}
	return command
}

// loadScheme reads and validates a scheme. Its errors are usage errors.
func loadScheme(source string, input io.Reader) (*analysis.Scheme, error) {
	encoded, err := readScheme(source, input)
	if err != nil {
		return nil, err
	}
	scheme, err := analysis.ParseScheme(encoded)
	if err != nil {
		return nil, newUsageError("%.80s: %w", source, err)
	}
	return scheme, nil
}

// readScheme returns the JSON of a scheme without validating its fields. A file hides a preset of the same name.
func readScheme(source string, input io.Reader) (json.RawMessage, error) {
	var text []byte
	var err error
	switch {
	case source == "-":
		text, err = io.ReadAll(input)
	case strings.HasPrefix(strings.TrimSpace(source), "{"):
		text = []byte(source)
	default:
		if text, err = os.ReadFile(source); errors.Is(err, fs.ErrNotExist) {
			if text, err = findPreset(source); err != nil {
				err = fmt.Errorf("no such file, and %w", err)
			}
		}
	}
	if err == nil {
		text, err = convertScheme(text)
	}
	if err != nil {
		return nil, newUsageError("%.80s: %w", source, err)
	}
	return text, nil
}

func findPreset(name any) ([]byte, error) {
	var names []string
	for _, preset := range analysis.Presets {
		if preset.Name == name {
			return []byte(preset.SchemeJSON), nil
		}
		names = append(names, preset.Name)
	}
	return nil, fmt.Errorf("no preset is named %q; the presets are %s", fmt.Sprint(name), strings.Join(names, ", "))
}

// convertScheme turns YAML, which includes JSON, into JSON.
func convertScheme(text []byte) ([]byte, error) {
	var compact bytes.Buffer
	// YAML does not allow the tabs with which JSON may be indented.
	if json.Compact(&compact, bytes.TrimPrefix(text, []byte("\ufeff"))) == nil {
		text = compact.Bytes()
	}
	var root yaml.Node
	var sections map[string]any
	err := yaml.Unmarshal(text, &root)
	if keepDatesAsText(&root); err == nil {
		err = root.Decode(&sections)
	}
	if err != nil {
		return nil, fmt.Errorf("expected an object with analyzer, chunker and scorer: %w", err)
	}
	overrides, _ := sections["overrides"].([]any)
	for i, override := range overrides {
		if fields, isObject := override.(map[string]any); isObject {
			if overrides[i], err = expandPreset(fmt.Sprintf("scheme.overrides[%d]", i), fields); err != nil {
				return nil, err
			}
		}
	}
	merged, err := expandPreset("scheme", sections)
	if err != nil {
		return nil, err
	}
	return json.Marshal(merged)
}

// keepDatesAsText keeps a name such as 2024-01-15 from being decoded as a time, whose JSON is another text.
func keepDatesAsText(node *yaml.Node) {
	if node.Kind == yaml.ScalarNode && node.ShortTag() == "!!timestamp" {
		node.Tag = "!!str"
	}
	for _, child := range node.Content {
		keepDatesAsText(child)
	}
}

// expandPreset returns sections without the key "preset". Each field that they have replaces that of the preset.
func expandPreset(field string, sections map[string]any) (map[string]any, error) {
	merged := map[string]any{}
	if name, found := sections["preset"]; found {
		preset, err := findPreset(name)
		if err != nil {
			return nil, fmt.Errorf("%s.preset: %w", field, err)
		}
		if err := json.Unmarshal(preset, &merged); err != nil {
			return nil, err
		}
		delete(sections, "preset")
	}
	for name, section := range sections {
		merged[name] = mergeSection(merged[name], section)
	}
	return merged, nil
}

// mergeSection returns presetSection with the fields of section. A new type discards the parameters of the preset's type.
func mergeSection(presetSection, section any) any {
	merged, hasPreset := presetSection.(map[string]any)
	fields, isObject := section.(map[string]any)
	if !hasPreset || !isObject && section != nil {
		return section
	}
	if newType, found := fields["type"].(string); found && newType != merged["type"] {
		maps.DeleteFunc(merged, func(name string, _ any) bool { return !strings.HasSuffix(name, "_boost") })
	}
	maps.Copy(merged, fields)
	return merged
}
