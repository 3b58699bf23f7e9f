package repository

import (
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestConflictOfAConditionalWriteIsRepeated(t *testing.T) {
	server, storage := startS3Server(t)
	conflictCount := 0
	server.setFault(func(writer http.ResponseWriter, request *http.Request, getResponse func() *httptest.ResponseRecorder) {
		if request.Method == http.MethodPut {
			if conflictCount++; conflictCount%3 != 0 {
				http.Error(writer, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
				return
			}
		}
		sendResponse(writer, request, getResponse)
	}, 100)
	require.NoError(t, storage.writeObject(t.Context(), "a", []byte("first"), true))
	require.ErrorIs(t, storage.writeObject(t.Context(), "a", []byte("second"), true), fs.ErrExist)
	require.NoError(t, storage.updateObject(t.Context(), "a", func(content []byte) ([]byte, error) { return append(content, '!'), nil }))
	require.Equal(t, map[string]string{"search/a": "first!"}, server.objects)
}

func TestErasureIsPendingWhileAnOldVersionMayHaveItsLines(t *testing.T) {
	const redactedID, prunedID, unaffectedID, laterID = 1, 2, 3, 4
	for _, test := range []struct {
		isVersioned             bool
		deniedAction, errorText string
	}{
		{true, "", ""}, {true, "versions", "s3:ListBucketVersions"}, {true, "delete", "2 old versions may have erased data"}, {false, "versions", ""}, {false, "", ""},
	} {
		server, storage := startS3Server(t)
		if server.deniedAction = test.deniedAction; test.isVersioned {
			server.oldVersions = map[[2]string]string{}
		}
		r := &Repository{URL: "s3://backups/search", Descriptor: &pb.RepositoryDescriptor{}, bucket: storage}
		for id, sequence := range map[uint64]uint64{redactedID: 2, prunedID: 1, unaffectedID: 2, laterID: 3} {
			name := formatChunkName(KindBackup, sequence, id)
			require.NoError(t, storage.writeObject(t.Context(), name, []byte{'0' + byte(id)}, false))
			if id == prunedID {
				require.NoError(t, storage.deleteObjects(t.Context(), []string{name}))
			} else {
				require.NoError(t, storage.writeObject(t.Context(), name, []byte("current"), false))
			}
		}
		require.NoError(t, r.RecordErasures(t.Context(), 2, []string{"shop"}))
		pending, err := r.ListPendingErasures(t.Context())
		require.NoError(t, err)
		if err = r.CompleteErasures(t.Context(), pending, map[uint64]bool{unaffectedID: true}); test.errorText != "" {
			require.ErrorContains(t, err, test.errorText)
			require.Contains(t, server.objects, "search/"+pending[0].name)
			server.deniedAction = ""
			err = r.CompleteErasures(t.Context(), pending, map[uint64]bool{unaffectedID: true})
		}
		require.NoError(t, err, test)
		require.Len(t, server.objects, 4, "three chunks and the record remain")
		// The pending record is the only other deleted object.
		chunks := slices.DeleteFunc(slices.Collect(maps.Values(server.oldVersions)), func(content string) bool { return len(content) > 1 })
		require.ElementsMatch(t, map[bool][]string{true: {"3", "4"}}[test.isVersioned], chunks)
	}
}
