package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/genswitch/genswitch/client"
)

const (
	maxBatchEntries = 500
	// maxClaimedEntries includes the further entries of a batch's keys. It keeps each statement far below shortReadTimeout.
	maxClaimedEntries = 5000
	// maxDeletedRevocations is shared by the lines of one request. Each ends the earlier revocations of its key.
	maxDeletedRevocations = 2 * maxClaimedEntries
	// firstOrgCursor precedes the hash of every organization.
	firstOrgCursor int64 = math.MinInt64
)

//go:embed changes.sql
var changesFile string

// statementSeparator is the comment between the two statements of changes.sql.
const statementSeparator = "-- STATEMENT SEPARATOR"

// statementEnd is a final semicolon and the comments after it.
var statementEnd = regexp.MustCompile(`;(\s|--[^\n]*|/\*([^*]|\*+[^*/])*\*+/)*$`)

// getLineQuery returns the statement of file for one kind of entry. A file without statementSeparator has one for both.
func getLineQuery(file string, isRevocation bool) string {
	first, second, hasSeparator := strings.Cut(file, statementSeparator)
	if isRevocation || !hasSeparator {
		return first
	}
	// The rest of the separator's line stays a comment.
	return "--" + second
}

// outbox is a pool of connections to the database.
type outbox struct {
	*pgxpool.Pool
	// readsRevocations is the kind of the entries that readChange and readOperation get.
	readsRevocations bool
}

// change is the claimed entries of one key, and the bulk line that covers them all.
type change struct {
	// EntryIDs has the newest entry first.
	EntryIDs []int64 `json:"entry_ids,omitempty"`
	// WinningVersion is 0 unless the line was superseded, and then the least version that the cluster can hold.
	WinningVersion int64 `json:"winning_version,omitempty"`
	isInvalidPut   bool
	// The next fields are those of line.
	Op        string     `json:"op"`
	Org       string     `json:"org"`
	ID        string     `json:"id"`
	Version   int64      `json:"version"`
	Group     string     `json:"group,omitempty"`
	Principal string     `json:"principal,omitempty"`
	ACL       client.ACL `json:"acl,omitzero"`
	line      []byte
}

// claimLimits selects the entries that may be claimed.
type claimLimits struct {
	allowsBackfill bool
	// excludedOrgHashes is sorted. It does not apply to backfill entries.
	excludedOrgHashes []int64
}

// claimEntries leases the next due entries of source, with the others of their keys among the next maxClaimedEntries, and returns the IDs for each key.
// They become retries, which are due if they still exist when the lease ends.
// It starts with the organization after cursor, in round-robin order. Only a claim at firstOrgCursor ends with backfill keys.
func (o outbox) claimEntries(ctx context.Context, source queue, cursor int64, limits claimLimits) (batch [][]int64, nextCursor int64, hasBackfill bool, err error) {
	// One statement for each range between the excluded organizations reads none of their entries.
	startHash := cursor
	for _, endHash := range append(slices.Clone(limits.excludedOrgHashes), math.MaxInt64) {
		if endHash <= startHash {
			continue
		}
		includesBackfill := limits.allowsBackfill && cursor == firstOrgCursor && endHash == math.MaxInt64
		if batch, nextCursor, hasBackfill, err = o.claimRange(ctx, source, startHash, endHash, includesBackfill); len(batch) > 0 || err != nil {
			return batch, nextCursor, hasBackfill, err
		}
		startHash = endHash
	}
	if cursor != firstOrgCursor {
		return o.claimEntries(ctx, source, firstOrgCursor, limits)
	}
	return nil, cursor, false, nil
}

// claimRange is claimEntries for the organizations strictly between two hashes. Those with few keys come first in the batch.
func (o outbox) claimRange(ctx context.Context, source queue, startHash, endHash int64, includesBackfill bool) (batch [][]int64, lastHash int64, hasBackfill bool, err error) {
	// ForEachRow returns the error.
	rows, _ := o.Query(ctx, `
		WITH due AS MATERIALIZED (
			SELECT id, key, is_backfill, due_time FROM search_outbox WHERE (is_revocation, attempt_count) = ($1, $2) AND due_time <= now()
				AND (is_backfill, hashtext(key[2])) > (false, $6::bigint) AND (is_backfill, hashtext(key[2])) < ($8, $9::bigint)
			ORDER BY is_backfill, hashtext(key[2]), due_time, id LIMIT $10
		), next AS (
			SELECT key, is_backfill FROM due ORDER BY is_backfill, hashtext(key[2]), due_time, id LIMIT $3
		), claimed AS (
			UPDATE search_outbox SET attempt_count = $5, is_backfill = false, due_time = now() + $4 WHERE id = ANY(ARRAY(
				SELECT id FROM search_outbox WHERE id = ANY(ARRAY(SELECT id FROM due WHERE (key IN (SELECT key FROM next)) IS TRUE)) -- Selects a hash table.
					AND ((is_revocation, attempt_count) = ($1, $2) AND due_time <= now()) IS TRUE -- Selects the index on id.
				FOR UPDATE SKIP LOCKED))
			RETURNING id, key
		)
		SELECT array_agg(id ORDER BY id DESC), (SELECT coalesce(max(hashtext(key[2])), $7::bigint) FROM next WHERE NOT is_backfill),
			key NOT IN (SELECT key FROM next WHERE NOT is_backfill) AS is_backfill
		FROM claimed GROUP BY key ORDER BY is_backfill, count(*) OVER (PARTITION BY key[2]), min(id)`,
		source.isRevocation, source.attemptCount, maxBatchEntries, leaseDuration, min(source.attemptCount+1, maxAttemptCount), startHash, firstOrgCursor, includesBackfill, endHash,
		maxClaimedEntries)
	var entryIDs []int64
	if _, err := pgx.ForEachRow(rows, []any{&entryIDs, &lastHash, &hasBackfill}, func() error {
		batch, entryIDs = append(batch, entryIDs), nil
		return nil
	}); err != nil {
		return nil, startHash, false, err
	}
	return batch, lastHash, hasBackfill, nil
}

func (o outbox) postponeEntries(ctx context.Context, entryIDs []int64, delay time.Duration) error {
	_, err := o.Exec(ctx, `
		UPDATE search_outbox SET due_time = now() + $2
		WHERE id = ANY(ARRAY(SELECT id FROM search_outbox WHERE id = ANY($1) FOR UPDATE SKIP LOCKED))`, entryIDs, delay)
	return err
}

// expireFutureLeases makes the entries of source due whose time is further ahead than any lease, as after the database's clock has stepped back.
func (o outbox) expireFutureLeases(ctx context.Context, source queue) error {
	_, err := o.Exec(ctx, `
		UPDATE search_outbox SET due_time = now() WHERE id = ANY(ARRAY(
			SELECT id FROM search_outbox WHERE (is_revocation, attempt_count) = ($1, $2) AND due_time > now() + $3 AND due_time < 'infinity'
			FOR UPDATE SKIP LOCKED))`, source.isRevocation, source.attemptCount, 2*leaseDuration)
	return err
}

// limitAwaitedRevocations exempts entries from waiting for revocations that are enqueued from now on. Every pending
// one that committed no later than the key's version is in the same snapshot as that version, whatever its ID.
// A wait is no failure, so the entries stay among the first retries.
func (o outbox) limitAwaitedRevocations(ctx context.Context, entryIDs []int64) error {
	_, err := o.Exec(ctx, `
		UPDATE search_outbox AS entry SET attempt_count = 1, (waiting_version, max_awaited_id) = (
			SELECT version, CASE WHEN version = entry.waiting_version THEN entry.max_awaited_id ELSE (SELECT max(id) FROM search_outbox) END
			FROM coalesce((SELECT version FROM search_versions WHERE key = entry.key), 1) AS version)
		WHERE id = ANY(ARRAY(SELECT id FROM search_outbox WHERE id = ANY($1) FOR UPDATE SKIP LOCKED))`, entryIDs)
	return err
}

// scheduleEditRevocations makes the revocations of edited text due for the keys of entryIDs.
func (o outbox) scheduleEditRevocations(ctx context.Context, entryIDs []int64) error {
	if len(entryIDs) == 0 {
		return nil
	}
	_, err := o.Exec(ctx, `
		UPDATE search_outbox SET due_time = now() WHERE id = ANY(ARRAY(
			SELECT revocations.id FROM search_outbox AS entry, LATERAL (
				SELECT id FROM search_outbox WHERE key = entry.key AND (due_time = 'infinity') IS TRUE FOR UPDATE SKIP LOCKED
			) AS revocations
			WHERE entry.id = ANY($1)))`, entryIDs)
	return err
}

// readChange returns a change without a line if it must wait for a revocation, or has been sent meanwhile.
func (o outbox) readChange(ctx context.Context, entryIDs []int64) (change, error) {
	return scanChange(o.QueryRow(ctx, getLineQuery(changesFile, o.readsRevocations), entryIDs[0]), entryIDs)
}

func scanChange(row pgx.Row, entryIDs []int64) (change, error) {
	result := change{EntryIDs: entryIDs}
	err := row.Scan(&result.line)
	if errors.Is(err, pgx.ErrNoRows) {
		return result, nil
	} else if err == nil && result.line != nil {
		err = json.Unmarshal(result.line, &result)
	}
	return result, err
}

// readOperation returns the op of an entry's line, even if the line cannot be converted to UTF-8. It is empty if the entry must wait.
func (o outbox) readOperation(ctx context.Context, entryID int64) (op string, err error) {
	err = o.QueryRow(ctx, buildOperationQuery(getLineQuery(changesFile, o.readsRevocations)), entryID).Scan(&op)
	return op, err
}

func buildOperationQuery(lineQuery string) string {
	return "SELECT coalesce((" + statementEnd.ReplaceAllString(lineQuery, "") + "\n) ->> 'op', '')"
}

// isEncodingError reports whether the database could not convert a value to UTF-8.
func isEncodingError(err error) bool {
	const characterNotInRepertoire, untranslatableCharacter = "22021", "22P05"
	failure, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && (failure.Code == characterNotInRepertoire || failure.Code == untranslatableCharacter)
}

// deleteEntries deletes the entries of acknowledged changes. It deletes by ID, since an entry with a lower ID can still
// commit later. It keeps and returns those that lost to a version that the database has not issued.
//
// A revocation ends only with a line that has applied, or once it has lost to the key's current version. Any other winner can be
// another writer's, and a response omits the version of a put's ACL. A revocation that lost to one is repeated below the current version.
func (o outbox) deleteEntries(ctx context.Context, acknowledged []change) (supersededIDs []int64, err error) {
	if len(acknowledged) == 0 {
		return nil, nil
	}
	// CollectRows returns the error.
	rows, _ := o.Query(ctx, `
		WITH sent AS MATERIALIZED (
			SELECT sent.*, key, is_revocation, current_version, coalesce(winning_version > current_version, false) AS is_stuck,
				winning_version IS NULL OR is_revocation AND winning_version >= current_version - 1 AS ends_revocations
			FROM jsonb_to_recordset($1) AS sent (entry_ids bigint[], version bigint, winning_version bigint),
				LATERAL (SELECT key, is_revocation FROM search_outbox WHERE id = entry_ids[1] LIMIT 1) AS entry,
				coalesce((SELECT version FROM search_versions WHERE key = entry.key), 1) AS current_version
		), completed AS MATERIALIZED (
			SELECT entry_ids, is_revocation, key, version, ends_revocations, ARRAY(
				SELECT id FROM search_outbox WHERE ends_revocations AND key = sent.key AND revoked_version <= sent.version LIMIT $2 FOR UPDATE SKIP LOCKED
			) AS revocation_ids
			FROM sent WHERE NOT is_stuck AND (ends_revocations OR NOT is_revocation)
		), deleted AS (
			DELETE FROM search_outbox WHERE id = ANY(ARRAY(
				SELECT id FROM search_outbox WHERE id = ANY(ARRAY(
					-- Only a put ends the revocations of edited text, so it keeps an entry while some may remain, beyond the limit or locked.
					SELECT unnest(revocation_ids || CASE WHEN is_revocation OR cardinality(revocation_ids) < $2 AND NOT EXISTS (
						SELECT FROM search_outbox WHERE ends_revocations AND key = completed.key AND revoked_version <= completed.version
							AND (due_time = 'infinity' AND id <> ALL(revocation_ids)) IS TRUE OFFSET 0 -- Selects the index on key.
					) THEN entry_ids ELSE entry_ids[2:] END) FROM completed))
				FOR UPDATE SKIP LOCKED))
		), repeated AS (
			UPDATE search_outbox AS entry SET revoked_version = (SELECT version - 1 FROM search_versions WHERE key = entry.key) WHERE id = ANY(ARRAY(
				SELECT id FROM search_outbox WHERE id = ANY(ARRAY(
					SELECT entry_ids[1] FROM sent WHERE is_revocation AND NOT is_stuck AND NOT ends_revocations))
				FOR UPDATE SKIP LOCKED))
		)
		SELECT entry_ids[1] FROM sent WHERE is_stuck`, acknowledged, maxDeletedRevocations/len(acknowledged))
	return pgx.CollectRows(rows, pgx.RowTo[int64])
}
