package deploy

import (
	"os"
	"os/exec"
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
