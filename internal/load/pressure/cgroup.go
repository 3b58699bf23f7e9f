package pressure

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// mountPathDecoder undoes the kernel's escapes in mountinfo, which procfs keeps.
var mountPathDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// findCgroupFiles returns the paths of names in the process's cgroup of controller and in its visible ancestors, any of which
// can hold a limit.
func findCgroupFiles(root, controller string, names ...string) (paths []string) {
	filesystem, err := procfs.NewFS(filepath.Join(root, "proc"))
	if err != nil {
		return nil
	}
	// Without either file, no limit is known.
	mounts, _ := filesystem.GetMounts()
	memberships, _ := os.ReadFile(filepath.Join(root, "proc/self/cgroup"))
	for line := range strings.Lines(string(memberships)) {
		// A line is "ID:controllers:path". Version 2 has no controllers.
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) < 3 {
			continue
		}
		isVersion2, hasController := fields[1] == "", slices.Contains(strings.Split(fields[1], ","), controller)
		for _, mount := range mounts {
			_, mountsController := mount.SuperOptions[controller]
			isHierarchy := isVersion2 && mount.FSType == "cgroup2" || hasController && mountsController && mount.FSType == "cgroup"
			group, err := filepath.Rel(mountPathDecoder.Replace(mount.Root), fields[2])
			for isVisible := isHierarchy && err == nil && filepath.IsLocal(group); isVisible; group, isVisible = filepath.Dir(group), group != "." {
				for _, name := range names {
					paths = append(paths, filepath.Join(root, mountPathDecoder.Replace(mount.MountPoint), group, name))
				}
			}
		}
	}
	return paths
}
