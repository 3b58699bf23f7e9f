package internal

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	codePattern         = regexp.MustCompile("(?s:```.*?```)|`[^`\n]*`")
	relativeLinkPattern = regexp.MustCompile(`\]\(([^():\s]+)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// listAnchors returns the URL fragments that GitHub gives the headings of a Markdown page.
func listAnchors(page []byte) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(string(page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksInMarkdownResolve(t *testing.T) {
	repository := os.DirFS("..")
	linkCount := 0
	err := fs.WalkDir(repository, ".", func(pagePath string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "data", "dist", "node_modules"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || path.Ext(pagePath) != ".md" {
			return err
		}
		page, err := fs.ReadFile(repository, pagePath)
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(string(page), ""), -1) {
			linkCount++
			relativePath, anchor, hasAnchor := strings.Cut(match[1], "#")
			targetPath := pagePath
			if relativePath != "" {
				targetPath = path.Join(path.Dir(pagePath), relativePath)
			}
			if _, err := fs.Stat(repository, targetPath); err != nil {
				t.Errorf("%s links to %s: %v", pagePath, match[1], err)
			} else if target, _ := fs.ReadFile(repository, targetPath); hasAnchor && !slices.Contains(listAnchors(target), anchor) {
				t.Errorf("%s links to %s, which has no such heading", pagePath, match[1])
			}
		}
		return err
	})
	if err != nil || linkCount == 0 {
		t.Fatalf("checked %d links: %v", linkCount, err)
	}
}

func TestErrorReferenceListsExactlyTheCodesOfTheAPI(t *testing.T) {
	listCodes := func(filePath, pattern string) []string {
		text, err := os.ReadFile(filePath)
		require.NoError(t, err)
		var codes []string
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			codes = append(codes, match[1])
		}
		require.NotEmpty(t, codes, filePath)
		return codes
	}
	require.ElementsMatch(t, listCodes("../api/error.go", `\bCode\w+ += "(\w+)"`),
		listCodes("../docs/errors-and-limits.md", "(?m)^\\| \\d{3}[\\d, ]* \\| `(\\w+)` \\|"))
}
