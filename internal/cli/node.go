package cli

import (
	"cmp"
	"path/filepath"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node"
	"github.com/genswitch/genswitch/internal/node/replica"
)

func newNodeCommand() *cobra.Command {
	var flags serverFlags
	var advertise addressFlag
	var dataDirectory, markDirectory, zone string
	var logRetentionMiB, snapshotMiBPerSecond int
	var tableDocumentCount uint32
	var auditInterval time.Duration
	var backupRootURLs []string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one data node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "log-retention-mib", "snapshot-mib-per-second"); err != nil {
				return err
			}
			if auditInterval < time.Second {
				return newUsageError("--audit-interval %s: expected at least 1s", auditInterval)
			}
			advertised := string(cmp.Or(advertise, flags.listen))
			if parseHostIP(advertised).IsUnspecified() {
				return newUsageError("peers cannot dial %s: set --advertise to this node's address", advertised)
			}
			if dataDirectory == "" {
				return newUsageError("--data-dir is empty: expected a path")
			}
			if !utf8.ValidString(zone) {
				return newUsageError("--zone %q: expected UTF-8", zone)
			}
			// Both must be independent of the disk: it may be replaced, or restored from an old copy.
			if isInsideDirectory(flags.credentialsDirectory, dataDirectory) {
				return newUsageError("--credentials %s must be outside --data-dir %s", flags.credentialsDirectory, dataDirectory)
			}
			if markDirectory != "" && isInsideDirectory(markDirectory, dataDirectory) {
				return newUsageError("--mark-dir %s must be outside --data-dir %s", markDirectory, dataDirectory)
			}
			backupRoots, err := parseRepositoryURLs("--backup-root", backupRootURLs...)
			if err != nil {
				return err
			}
			return flags.runServer(command, 0, func(environment serverEnvironment) error {
				pressure.AddSpareProcessors()
				reserveHugeHeap(getNodeHeapBytes())
				go limitHeapGrowth(command.Context())
				go keepHeapInHugePages(command.Context())
				return node.RunUntilExit(command.Context(), node.Config{
					DataDirectory: dataDirectory,
					MarkDirectory: markDirectory,
					Listen:        string(flags.listen),
					Advertise:     advertised,
					Join:          flags.join,
					Credentials:   environment.credentials,
					Logger:        environment.logger,
					Metrics:       environment.metrics,
					Zone:          zone,
					AuditInterval: auditInterval,
					BackupRoots:   backupRoots,

					SnapshotBytesPerSecond: int64(snapshotMiBPerSecond) << 20,
					LogRetentionBytes:      int64(logRetentionMiB) << 20,
					MinTableDocumentCount:  int64(tableDocumentCount),
				})
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "`DIR` for the log, the store and the indexes")
	command.Flags().StringVar(&markDirectory, "mark-dir", "", "volatile `DIR` for the mark that detects an old disk (default under /dev/shm)")
	command.Flags().Var(&advertise, "advertise", "address that peers dial (default --listen)")
	command.Flags().IntVar(&logRetentionMiB, "log-retention-mib", 0, "size of the write-ahead log above which it is truncated (default 512, and up to a tenth of the free disk space during the first 5 minutes of a replica's absence)")
	command.Flags().Uint32Var(&tableDocumentCount, "table-documents", 0, "for tests: the number of documents from which an organization gets a table of statistics")
	command.Flags().Lookup("table-documents").Hidden = true
	command.Flags().StringVar(&zone, "zone", "", "`NAME` of the node's failure domain; the replicas of a partition go to different ones")
	command.Flags().IntVar(&snapshotMiBPerSecond, "snapshot-mib-per-second", 0, "limit on the snapshots that the node sends to new replicas (default 128)")
	command.Flags().DurationVar(&auditInterval, "audit-interval", replica.DefaultAuditInterval, "time between two comparisons of the replicas of each partition that the node leads")
	command.Flags().StringSliceVar(&backupRootURLs, "backup-root", nil, backupRootUsage)
	markFlagsRequired(command, "data-dir")
	command.AddCommand(newNodeDrainCommand(), newNodeCheckCommand())
	return command
}

// isInsideDirectory reports whether path is, lexically, directory or a descendant of it.
func isInsideDirectory(path, directory string) bool {
	absolutePath, pathErr := filepath.Abs(path)
	absoluteDirectory, directoryErr := filepath.Abs(directory)
	relativePath, err := filepath.Rel(absoluteDirectory, absolutePath)
	return cmp.Or(pathErr, directoryErr, err) == nil && filepath.IsLocal(relativePath)
}
