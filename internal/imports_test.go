package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/genswitch/genswitch/"

// allowedImports maps a layer's directory to the layers directly below it. A package belongs to the layer with the longest
// matching directory, and may import that layer and every layer that is reachable from it. Test files are exempt.
var allowedImports = map[string][]string{
	"api":                              {},
	"internal/balance":                 {},
	"internal/progress":                {},
	"client":                           {"api", "internal/balance", "internal/progress"},
	"internal/base":                    {"api"},
	"internal/engine":                  {"internal/base"},
	"internal/load":                    {"internal/base"},
	"internal/cluster":                 {"internal/base", "internal/balance"},
	"internal/node/changelog":          {"internal/cluster", "internal/load"},
	"internal/node/control":            {"internal/node/changelog", "internal/engine"},
	"internal/node/replica/register":   {"internal/base"},
	"internal/node/replica/store":      {"internal/node/replica/register", "internal/load"},
	"internal/node/replica/catalog":    {"internal/node/replica/store"},
	"internal/node/replica/generation": {"internal/node/replica/catalog", "internal/engine"},
	"internal/node/replica":            {"internal/node/replica/generation", "internal/node/changelog"},
	"internal/node":                    {"internal/node/replica", "internal/node/control"},
	"internal/router":                  {"internal/cluster", "internal/engine", "internal/load"},
	"internal/cli/transfer":            {"client", "internal/base"},
	"internal/cli/localcluster":        {"internal/cluster"},
	"internal/testing":                 {"internal/cli/transfer", "internal/cli/localcluster", "internal/engine"},
	"internal/testing/simulator":       {"internal/testing", "internal/node", "internal/router"},
	"internal/cli":                     {"internal/node", "internal/router", "internal/testing", "internal/cli/transfer"},
	"cmd":                              {"internal/cli"},
	"examples":                         {"client"},
	"benchmarks":                       {"internal/testing", "internal/node"},
}

// findLayer returns the layer of directory, or "." if it has none.
func findLayer(directory string) string {
	for directory != "." && allowedImports[directory] == nil {
		directory = path.Dir(directory)
	}
	return directory
}

func canImport(layer, importedLayer string) bool {
	return layer == importedLayer || slices.ContainsFunc(allowedImports[layer], func(lowerLayer string) bool {
		return canImport(lowerLayer, importedLayer)
	})
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	importCount := 0
	err := fs.WalkDir(os.DirFS(".."), ".", func(name string, _ fs.DirEntry, err error) error {
		if path.Base(name) == "vendor" || path.Base(name) == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		layer := findLayer(path.Dir(name))
		if layer == "." {
			t.Errorf("%s is in no layer of allowedImports", name)
		}
		for _, spec := range file.Imports {
			if imported, isLocal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isLocal {
				importCount++
				if !canImport(layer, findLayer(imported)) {
					t.Errorf("%s imports %s, which is not below the layer %s", name, imported, layer)
				}
			}
		}
		return nil
	})
	if err != nil || importCount == 0 {
		t.Fatalf("checked %d imports, error %v", importCount, err)
	}
}

func TestServersImportNeitherEachOtherNorTheTestHarness(t *testing.T) {
	for _, pair := range [][2]string{
		{"internal/node", "internal/router"}, {"internal/router", "internal/node/replica/store"},
		{"internal/node", "internal/testing"}, {"internal/router", "internal/testing"},
		{"internal/node/changelog", "internal/engine"}, {"internal/engine", "internal/cluster"},
	} {
		if canImport(pair[0], pair[1]) {
			t.Errorf("allowedImports lets %s import %s", pair[0], pair[1])
		}
	}
}
