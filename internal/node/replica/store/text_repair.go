package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// The text of a key never changes, so any replica's copy can replace a damaged one. The verifier reads all
// texts in passes, so that damage is repaired before a second replica has it too.
const (
	verificationInterval = 20 * time.Second
	// readOverheadBytes is added to the length of each text, which limits the verifier to 256 reads per second.
	readOverheadBytes = 32 << 10
	// verifiedBatchBytes are read between two pauses, during which no iterator is open.
	verifiedBatchBytes = 1 << 20
)

var (
	// ErrNoOtherReplica is the result of Config.FetchText in a cluster without replication. Damage is then fatal.
	ErrNoOtherReplica = errors.New("the text has no other replica")
	// ErrNoIntactCopy is the result of Config.FetchText if every other replica has answered that its copy is missing or damaged.
	// A snapshot then omits the text.
	ErrNoIntactCopy = errors.New("no replica has an intact copy of the text")
	// ErrTextUnreadable means that a text is damaged, and that no other replica has supplied it. A later read tries again.
	ErrTextUnreadable error = apierror.New(apierror.ReplicaNotReady, "a stored text is unreadable on this node")
)

// ReadLocalRecord returns the record of a key of the text table, without asking another replica.
func (s *Store) ReadLocalRecord(encodedKey []byte) (record []byte, _ error) {
	key, err := decodeTextKey(encodedKey)
	if err != nil || encodedKey[0] != tableTexts {
		return nil, fmt.Errorf("%w: key=%x", ErrTextNotFound, encodedKey)
	}
	defer s.texts.PinFiles()()
	buffer := textfile.NewBuffer()
	defer buffer.Release()
	isFound, err := s.readValue(encodedKey, func(value []byte) error {
		resolved, err := resolveRecord(encodedKey, value, buffer, s.readPinnedRecord)
		if record = bytes.Clone(resolved); err != nil {
			s.unreadableTexts.addKey(key)
		}
		return err
	})
	if err == nil && !isFound {
		err = fmt.Errorf("%w: key=%x", ErrTextNotFound, encodedKey)
	}
	return record, err
}

// readPinnedRecord requires that the file of location is pinned or not retired, so that its absence is damage.
func (s *Store) readPinnedRecord(encodedKey []byte, location textfile.Location, buffer *textfile.Buffer) ([]byte, error) {
	record, err := s.texts.Read(encodedKey, location, buffer)
	if errors.Is(err, textfile.ErrNoFile) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return record, err
}

// readOrRepairRecord has the requirement of readPinnedRecord, and sweepMutex must not be held.
func (s *Store) readOrRepairRecord(encodedKey []byte, location textfile.Location, buffer *textfile.Buffer) ([]byte, error) {
	record, damage := s.readPinnedRecord(encodedKey, location, buffer)
	if damage == nil {
		return record, nil
	}
	key, err := decodeTextKey(encodedKey)
	if err != nil {
		return nil, err
	}
	s.unreadableTexts.addKey(key)
	if record, err = s.config.FetchText(key, bytes.Clone(encodedKey)); errors.Is(err, ErrNoOtherReplica) {
		return nil, damage
	} else if err != nil {
		var org, id string
		scanErr := s.ScanDocuments(keyspace.Range{First: key.Key, Last: key.Key}, func(document Document) error {
			org, id = document.Org, document.ID
			return nil
		})
		s.config.Logger.Error("no other replica has supplied an unreadable text", "org", org, "id", id, "cause", damage, "error", errors.Join(err, scanErr))
		if errors.Is(err, ErrNoIntactCopy) && errors.Is(damage, ErrCorrupt) {
			return nil, fmt.Errorf("%w: %w: %s", ErrTextUnreadable, ErrNoIntactCopy, damage.Error())
		}
		return nil, fmt.Errorf("%w: %s", ErrTextUnreadable, damage.Error())
	}
	// After a failure, such as a full disk, the next read fetches the text again.
	err = s.replaceRecord(key, location, record)
	s.config.Logger.Error("fetched an unreadable text from another replica", "cause", damage, "write_error", err)
	return record, nil
}

// runVerifier starts at a random key, since a pass can take longer than the process runs.
func (s *Store) runVerifier(ctx context.Context) {
	first := appendKeyPrefix(nil, tableTexts, keyspace.Key{OrgHash: rand.Uint64()})
	for all := getRangeSpan(tableTexts, keyspace.FullRange); ctxtime.TrySleep(ctx, verificationInterval); {
		for _, span := range []pebble.KeyRange{{Start: first, End: all.End}, {Start: all.Start, End: first}} {
			for spentBytes := 0; span.Start != nil && s.scrubBudget.SpendBytes(ctx, spentBytes) == nil; {
				next, byteCount, err := s.verifyTexts(ctx, span)
				s.logBackgroundError(ctx, err)
				span.Start, spentBytes = next, int(byteCount)
			}
		}
	}
}

// verifyTexts reads and repairs the first texts of span, up to one that it cannot repair. next is nil at the end of span.
func (s *Store) verifyTexts(ctx context.Context, span pebble.KeyRange) (next []byte, byteCount int64, _ error) {
	defer s.texts.PinFiles()()
	buffer := textfile.NewBuffer()
	defer buffer.Release()
	var damage error
	err := s.scanLocations(ctx, span, func(key []byte, location textfile.Location) error {
		if byteCount >= verifiedBatchBytes || damage != nil {
			next = bytes.Clone(key)
			return errStopScan
		}
		byteCount += int64(location.Length) + readOverheadBytes
		_, damage = s.readOrRepairRecord(key, location, buffer)
		return ctx.Err()
	})
	return next, byteCount, errors.Join(damage, err)
}
