package deploy

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContainerfileCopiesEveryPackage(t *testing.T) {
	instructions, err := os.ReadFile("Containerfile")
	require.NoError(t, err)
	packages, err := exec.Command("go", "list", "-deps", "../cmd/genswitch").Output()
	require.NoError(t, err)
	const modulePrefix = "github.com/genswitch/genswitch/"
	require.Contains(t, string(packages), modulePrefix)
	for name := range strings.FieldsSeq(string(packages)) {
		if path, isInModule := strings.CutPrefix(name, modulePrefix); isInModule {
			directory, _, _ := strings.Cut(path, "/")
			require.Contains(t, string(instructions), "\nCOPY "+directory+" "+directory+"\n")
		}
	}
}

// The Go runtime exits with 2 after a crash, as the commands do for wrong flags.
func TestUnitsRestartAfterEveryFailure(t *testing.T) {
	for _, role := range []string{"node", "router"} {
		unit, err := os.ReadFile("systemd/genswitch-" + role + ".service")
		require.NoError(t, err)
		require.Contains(t, string(unit), "\nRestart=on-failure\n")
		require.NotContains(t, string(unit), "RestartPreventExitStatus")
	}
}

func TestReleaseArchiveHasEveryDirectoryOfDeploy(t *testing.T) {
	script, err := os.ReadFile("build_release.sh")
	require.NoError(t, err)
	copied := regexp.MustCompile(`cp -R deploy/\{(.*)\}`).FindSubmatch(script)
	require.NotNil(t, copied)
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	for _, entry := range entries {
		if entry.IsDir() {
			require.Contains(t, strings.Split(string(copied[1]), ","), entry.Name())
		}
	}
}

func TestLinksOfManualResolveInReleaseArchive(t *testing.T) {
	script, err := os.ReadFile("build_release.sh")
	require.NoError(t, err)
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "deploy"), 0o755))
	copying := exec.CommandContext(t.Context(), "bash", "-ec", strings.Join(regexp.MustCompile(`(?m)^  cp .*$`).FindAllString(string(script), -1), "\n"))
	copying.Dir, copying.Env = "..", append(os.Environ(), "staging_directory="+root, "name=.")
	output, err := copying.CombinedOutput()
	require.NoError(t, err, "%s", output)
	linkPattern, linkCount := regexp.MustCompile(`\]\(([\w./-]+)[#)]`), 0
	require.NoError(t, filepath.WalkDir(root, func(page string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(page) != ".md" {
			return err
		}
		text, err := os.ReadFile(page)
		for _, link := range linkPattern.FindAllStringSubmatch(string(text), -1) {
			linkCount++
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), link[1])); err != nil {
				t.Errorf("%s links to %s, which is not in the archive", strings.TrimPrefix(page, root), link[1])
			}
		}
		return err
	}))
	require.NotZero(t, linkCount)
}
