package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set with the linker's -X flag by deploy/build_release.sh.
var releaseVersion string

type buildDescription struct {
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

// describeBuild falls back to the module version that the go command recorded.
func describeBuild() buildDescription {
	build := buildDescription{Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		build.Version = cmp.Or(build.Version, info.Main.Version)
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	build.Version = cmp.Or(build.Version, "(devel)")
	return build
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version of this program", Args: cobra.NoArgs}
	output := registerJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		build := describeBuild()
		return output.printResult(build, table{{"genswitch " + build.Version + " " + build.GoVersion + " " + build.Platform}})
	}
	return command
}
