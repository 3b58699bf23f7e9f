package router

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/s2"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// maxWindowLines is the number of lines of a request that are parsed and written at a time. A parsed line can take
// hundreds of times the memory of its text.
const maxWindowLines = 50_000

// cutWindow splits body after maxWindowLines non-blank lines. rest is nil if window is all of body.
func cutWindow(body []byte) (window, rest []byte) {
	var offset, lineCount int
	for line := range bytes.Lines(body) {
		if !isBlank(line) {
			if lineCount++; lineCount > maxWindowLines {
				return body[:offset], body[offset:]
			}
		}
		offset += len(line)
	}
	return body, nil
}

// bulkItemList holds the outcomes of all windows.
type bulkItemList struct {
	// earlierWindows is a compressed sequence of JSON values, with null for each of erasures.
	earlierWindows bytes.Buffer
	lastWindow     []bulkItem
	// erasures are written after all windows.
	erasures []*bulkItem
}

// compressWindow moves lastWindow to earlierWindows.
func (l *bulkItemList) compressWindow() (err error) {
	if len(l.lastWindow) == 0 {
		return nil
	}
	compressor := s2.NewWriter(&l.earlierWindows, s2.WriterConcurrency(1))
	encoder := jsontext.NewEncoder(compressor, encodeOptions)
	for i := 0; err == nil && i < len(l.lastWindow); i++ {
		if item := &l.lastWindow[i]; item.isPendingErasure() {
			err = encoder.WriteToken(jsontext.Null)
		} else {
			err = json.MarshalEncode(encoder, &item.BulkItem)
		}
	}
	l.lastWindow = nil
	return cmp.Or(err, compressor.Close())
}

func (l *bulkItemList) encodeEarlierWindows(encoder *jsontext.Encoder, encodeErasure func() error) error {
	if l.earlierWindows.Len() == 0 {
		return nil
	}
	decoder := jsontext.NewDecoder(s2.NewReader(bytes.NewReader(l.earlierWindows.Bytes())), encodeOptions)
	for {
		value, err := decoder.ReadValue()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case value.Kind() == 'n':
			err = encodeErasure()
		case err == nil:
			err = encoder.WriteValue(value)
		}
		if err != nil {
			return err
		}
	}
}

// MarshalJSONTo writes an element for each line.
func (l *bulkItemList) MarshalJSONTo(encoder *jsontext.Encoder) error {
	var erasureCount int
	encodeErasure := func() error {
		erasureCount++
		return json.MarshalEncode(encoder, &l.erasures[erasureCount-1].BulkItem)
	}
	err := cmp.Or(encoder.WriteToken(jsontext.BeginArray), l.encodeEarlierWindows(encoder, encodeErasure))
	for i := 0; err == nil && i < len(l.lastWindow); i++ {
		if item := &l.lastWindow[i]; item.isPendingErasure() {
			err = encodeErasure()
		} else {
			err = json.MarshalEncode(encoder, &item.BulkItem)
		}
	}
	return cmp.Or(err, encoder.WriteToken(jsontext.EndArray))
}

// partitionFailures extends a partition's failure to its lines in later windows, as writeBatch does within one. So the
// lines of a register keep their order, and an unavailable partition costs one timeout.
type partitionFailures map[keyspace.PartitionID]partitionFailure

type partitionFailure struct {
	err error
	// failsAllKinds is false while only edits were refused. Lines without text may pass those, except for resets.
	failsAllKinds bool
}

// failLaterItems sets the partitionID of each valid item, and the outcome of those that must not be written.
func (f partitionFailures) failLaterItems(current *clustermap.Map, items []bulkItem) {
	for i := range items {
		item := &items[i]
		if item.operation == nil || item.kind == kindEraseOrg {
			continue
		}
		item.partitionID = current.FindPartition(keyspace.GetOperationKey(item.operation)).ID
		if failure, found := f[item.partitionID]; found && (failure.failsAllKinds || isEdit(item.kind) || isReset(item.kind)) {
			item.setOutcome(api.WriteResult{}, failure.err)
			item.operation = nil
			f.addFailedItems(items[i : i+1])
		}
	}
}

func (f partitionFailures) addFailedItems(items []bulkItem) {
	for i := range items {
		if item := &items[i]; item.partitionID != 0 && isTransientStatus(item.Status) && !item.isRefusedGrant {
			failsAllKinds := item.Status != http.StatusTooManyRequests || !isEdit(item.kind)
			if previous, found := f[item.partitionID]; !found || failsAllKinds && !previous.failsAllKinds {
				f[item.partitionID] = partitionFailure{apierror.New(apierror.Code(item.Code), "%s", item.Detail), failsAllKinds}
			}
		}
	}
}

func isTransientStatus(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}
