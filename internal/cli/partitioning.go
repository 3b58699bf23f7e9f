package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// partitioningFlags are the flags that init and up share.
type partitioningFlags struct {
	partitionCount int
	splitOrgs      splitOrgFlag
	splitLimitFlags
}

// splitLimitFlags are the limits of automatic splits. A limit of 0 has its default.
type splitLimitFlags struct {
	splitMiB, splitDocumentCount, splitRequestRate uint32
}

func (f *partitioningFlags) registerFlags(command *cobra.Command) {
	f.splitOrgs = splitOrgFlag{}
	command.Flags().IntVar(&f.partitionCount, "partitions", 0, "number of partitions, raised if --split-org needs more (default by node count)")
	command.Flags().Var(f.splitOrgs, "split-org", "spread an organization over N partitions from the start (repeatable)")
	f.splitLimitFlags.registerFlags(command)
}

func (f *splitLimitFlags) registerFlags(command *cobra.Command) {
	command.Flags().Uint32Var(&f.splitMiB, "split-mib", 0, "split a partition that has more than `N` MiB of data (default 1024 to 16384, by the size of the cluster and of the organization)")
	command.Flags().Uint32Var(&f.splitDocumentCount, "split-documents", 0, "split a partition that has more than `N` documents (default no limit)")
	command.Flags().Uint32Var(&f.splitRequestRate, "split-requests", 0, "split a partition if a replica serves `N` writes and searches a second for 30 s (default 10000)")
}

func (f *splitLimitFlags) getSplitLimits() *pb.SplitLimits {
	return &pb.SplitLimits{TextBytes: uint64(f.splitMiB) << 20, DocumentCount: uint64(f.splitDocumentCount), RequestsPerSecond: uint64(f.splitRequestRate)}
}

// formatSplitLimits returns the limits that were given, as arguments of init.
func formatSplitLimits(command *cobra.Command) (arguments []string) {
	for _, name := range []string{"split-mib", "split-documents", "split-requests"} {
		if flag := command.Flags().Lookup(name); flag.Changed {
			arguments = append(arguments, "--"+name, flag.Value.String())
		}
	}
	return arguments
}

// splitOrgFlag maps an organization to its partition count.
type splitOrgFlag map[string]int

func (f splitOrgFlag) Type() string { return "ORG=N" }

func (f splitOrgFlag) String() string {
	var items []string
	for _, org := range slices.Sorted(maps.Keys(f)) {
		items = append(items, fmt.Sprintf("%s=%d", org, f[org]))
	}
	return strings.Join(items, " ")
}

// Set splits at the last "=", because an organization's name may contain any character.
func (f splitOrgFlag) Set(text string) error {
	separator := strings.LastIndexByte(text, '=')
	count, err := strconv.Atoi(text[separator+1:])
	if separator < 1 || err != nil || count < 1 {
		return fmt.Errorf("%q: expected ORG=N with N at least 1", text)
	}
	org := text[:separator]
	if _, exists := f[org]; exists {
		return fmt.Errorf("organization %q is listed twice", org)
	}
	f[org] = count
	return nil
}
