package pressure

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// mountPathDecoder undoes the kernel's escapes in mountinfo.
var mountPathDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// mount is a line of mountinfo.
type mount struct {
	root, mountPoint, filesystemType string
	superOptions                     []string
}

// readMounts skips invalid lines. procfs fails the whole file for one that it cannot parse, such as a mount whose source is "-".
func readMounts(path string) (mounts []mount) {
	content, _ := os.ReadFile(path) // Without the file, no limit is known.
	for line := range strings.Lines(string(content)) {
		// A line is "ID parent device root mount-point options [tags] - type source super-options". The source may be empty.
		before, after, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " - ")
		if fields, superFields := strings.Split(before, " "), strings.Split(after, " "); len(fields) >= 6 && len(superFields) >= 3 {
			mounts = append(mounts, mount{mountPathDecoder.Replace(fields[3]), mountPathDecoder.Replace(fields[4]), superFields[0], strings.Split(superFields[2], ",")})
		}
	}
	return mounts
}

// findCgroupFiles returns the paths of names in the process's cgroup of controller and in its visible ancestors, any of which
// can hold a limit.
func findCgroupFiles(root, controller string, names ...string) (paths []string) {
	mounts := readMounts(filepath.Join(root, "proc/self/mountinfo"))
	memberships, _ := os.ReadFile(filepath.Join(root, "proc/self/cgroup")) // Without the file, no limit is known.
	for line := range strings.Lines(string(memberships)) {
		// A line is "ID:controllers:path". Version 2 has no controllers.
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) < 3 {
			continue
		}
		isVersion2, hasController := fields[1] == "", slices.Contains(strings.Split(fields[1], ","), controller)
		for _, mount := range mounts {
			isHierarchy := isVersion2 && mount.filesystemType == "cgroup2" ||
				hasController && slices.Contains(mount.superOptions, controller) && mount.filesystemType == "cgroup"
			group, err := filepath.Rel(mount.root, fields[2])
			for isVisible := isHierarchy && err == nil && filepath.IsLocal(group); isVisible; group, isVisible = filepath.Dir(group), group != "." {
				for _, name := range names {
					paths = append(paths, filepath.Join(root, mount.mountPoint, group, name))
				}
			}
		}
	}
	return paths
}
