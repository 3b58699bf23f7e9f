package backup

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var sampleLines = []string{`{"op":"put","org":"a","id":"1","version":1,"body":"text"}`, `{"op":"delete","org":"a","id":"2","version":5}`}

func writeSample(t *testing.T) (string, Manifest) {
	var output strings.Builder
	writer, err := NewWriter(&output, Header{ClusterID: "c1", CutID: "02", ParentCutID: "01", Org: "a"})
	require.NoError(t, err)
	for _, line := range sampleLines {
		require.NoError(t, writer.WriteLine([]byte(line)))
	}
	manifest, err := writer.WriteTrailer()
	require.NoError(t, err)
	return output.String(), manifest
}

func TestReaderReturnsWhatWriterWrote(t *testing.T) {
	file, manifest := writeSample(t)
	reader := NewReader(strings.NewReader(byteOrderMark + strings.ReplaceAll(file+file, "\n", "\r\n\r\n")))
	for range 2 {
		header, err := reader.ReadHeader()
		require.NoError(t, err)
		require.Equal(t, manifest.Header, header)
		for _, expected := range sampleLines {
			line, err := reader.ReadLine()
			require.NoError(t, err)
			require.Equal(t, expected, string(line))
		}
		_, err = reader.ReadLine()
		require.Equal(t, io.EOF, err)
		require.Equal(t, manifest, reader.GetManifest())
	}
	_, err := reader.ReadHeader()
	require.Equal(t, io.EOF, err)
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	file, _ := writeSample(t)
	// The last byte is an optional newline.
	for offset := range len(file) - 1 {
		inputs := []string{file[:offset]}
		if offset > 0 {
			inputs = append(inputs, file[:offset]+"\n"+file, file+file[:offset])
		}
		for bit := range 8 {
			damaged := []byte(file)
			damaged[offset] ^= 1 << bit
			inputs = append(inputs, string(damaged))
		}
		for _, input := range inputs {
			_, err := ReadManifests(strings.NewReader(input))
			require.Error(t, err, input)
		}
	}
}

func TestBackupOfLaterReleaseIsRefused(t *testing.T) {
	for _, header := range []string{`{"genswitch_backup":3}`, `{"genswitch_backup":2,"cluster_id":"c","cut_id":"1","range":"0-1"}`} {
		_, err := ReadManifests(strings.NewReader(header))
		require.ErrorContains(t, err, "later release")
	}
}

func TestVerifyIncrement(t *testing.T) {
	newCut := func(clusterID, parentID, id, org string) Manifest {
		return Manifest{Header: Header{Version: CutVersion, ClusterID: clusterID, CutID: id, ParentCutID: parentID, Org: org}}
	}
	newFeedCopy := func(after, position string) Manifest {
		return Manifest{Header{Version: FeedVersion, After: after}, Trailer{Position: position}}
	}
	full, first, second := newCut("c", "", "1", ""), newCut("c", "1", "2", ""), newCut("c", "2", "3", "")
	require.NoError(t, VerifyIncrement(full, first))
	require.NoError(t, errors.Join(VerifyIncrement(full, newCut("c", "1", "2", "a")), VerifyScope("", "a"), VerifyScope("a", "a")))
	for _, targetOrg := range []string{"", "b"} {
		require.ErrorContains(t, VerifyScope("a", targetOrg), `covers organization "a"`)
	}
	require.NoError(t, VerifyIncrement(newFeedCopy("", "3"), newFeedCopy("3", "5.h")))
	require.NoError(t, VerifyIncrement(newFeedCopy("3", "5.h"), newFeedCopy("4.h", "7.h")))
	for expected, pair := range map[string][2]Manifest{
		"expected an increment":   {full, full},
		"parent_cut_id is 2":      {full, second},
		"parent_cut_id is 1":      {first, first},
		"cluster_id is other":     {full, newCut("other", "1", "2", "")},
		"format version is 2":     {newFeedCopy("", "3.h"), first},
		"starts after position 4": {newFeedCopy("", "3.h"), newFeedCopy("4.h", "5.h")},
		"it is older":             {newFeedCopy("", "3.h"), newFeedCopy("1.h", "2.h")},
		`history ID is "other"`:   {newFeedCopy("", "3.h"), newFeedCopy("3", "4.other")},
	} {
		require.ErrorContains(t, VerifyIncrement(pair[0], pair[1]), expected)
	}
}
