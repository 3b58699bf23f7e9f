package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

const maxMethodCount = 80

// isExempt has the types that have yet to be split. journal/design-review.md has their method counts.
var isExempt = map[string]bool{"../client.Client": true, "../internal/node/replica/generation.Index": true}

func TestNoFurtherTypeExceedsTheMethodLimit(t *testing.T) {
	methodCounts := map[string]int{}
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(path) == "vendor" || filepath.Base(path) == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
				typeName, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"), "[")
				methodCounts[filepath.Dir(path)+"."+typeName]++
			}
		}
		return nil
	})
	if err != nil || len(methodCounts) == 0 {
		t.Fatalf("found %d types with methods, error %v", len(methodCounts), err)
	}
	for typeName, methodCount := range methodCounts {
		if methodCount > maxMethodCount && !isExempt[typeName] {
			t.Errorf("%s has %d methods, expected at most %d", typeName, methodCount, maxMethodCount)
		}
	}
}
