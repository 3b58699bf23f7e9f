package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cli"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

var runsDrills = flag.Bool("drills", false, "run the drills of upgrades, standbys, certificates, S3 and the runbooks")

func skipWithoutDrills(t *testing.T) {
	if !*runsDrills {
		t.Skip("-drills is not set")
	}
}

// allowBackups returns config with a backup root.
func allowBackups(config localcluster.Config, rootURL string) localcluster.Config {
	config.NodeArguments = append(config.NodeArguments, "--backup-root", rootURL)
	return config
}

// runJSONCommand decodes the output of a command against the cluster. It may be called from any goroutine.
func runJSONCommand[Result any](f *fixture, expectedExitCode int, arguments ...string) (result Result, _ error) {
	var output strings.Builder
	arguments = append(arguments, "--json", "--url", strings.Join(f.GetRouterURLs(), ","), "--token", f.Token)
	if exitCode := cli.Run(f.ctx, arguments, nil, &output, io.Discard); exitCode != expectedExitCode {
		return result, fmt.Errorf("genswitch %v: the exit code is %d, expected %d: %s", arguments, exitCode, expectedExitCode, &output)
	}
	return result, json.Unmarshal([]byte(output.String()), &result)
}

func (f *fixture) runBackupCommand(expectedExitCode int, arguments ...string) client.BackupTask {
	f.t.Helper()
	task, err := runJSONCommand[client.BackupTask](f, expectedExitCode, append([]string{"backup"}, arguments...)...)
	require.NoError(f.t, err)
	return task
}

// requireEqualRegisters compares every document, ACL, membership, tombstone and erasure of two idle clusters.
func requireEqualRegisters(expected, actual *fixture) {
	expected.t.Helper()
	require.Equal(expected.t, readBackupStates(expected.t, expected.exportBackup("")), readBackupStates(actual.t, actual.exportBackup("")))
}

// requireRestored requires that target has the acknowledged state of o, under name.
func (o organization) requireRestored(target *fixture, name, generation string) {
	o.t.Helper()
	o.fixture, o.name = target, name
	o.requireStoredDocuments()
	o.requireReferenceAnswers(target.api, generation, true)
}

// countStoredLines counts the lines of each organization in all chunks of a directory, whether or not a manifest lists them.
func countStoredLines(t *testing.T, url string) map[string]int {
	root, err := repository.ParseLocation(url)
	require.NoError(t, err)
	opened, err := repository.NewOpener([]repository.Location{root}).OpenRepository(t.Context(), url)
	require.NoError(t, err)
	latest, err := opened.FindLatestSequence(t.Context(), repository.KindBackup)
	require.NoError(t, err)
	lineCounts := map[string]int{}
	for sequence := range latest + 2 {
		for _, kind := range []pb.ManifestKind{repository.KindBackup, repository.KindBase} {
			chunks, listErr := opened.ListChunks(t.Context(), kind, sequence)
			for _, chunk := range chunks {
				lines, err := opened.ReadChunk(t.Context(), &pb.ChunkLocation{Kind: kind, Sequence: sequence, Chunk: chunk})
				require.NoError(t, errors.Join(listErr, err))
				for _, line := range lines {
					lineCounts[line.Org]++
				}
			}
		}
	}
	return lineCounts
}
