-- Extends an earlier outbox, and sends everything again. Run it with psql while no feeder runs. Writes wait until it ends.
\set ON_ERROR_STOP on
BEGIN;
LOCK TABLE tickets, comments, team_members IN SHARE ROW EXCLUSIVE MODE;
ALTER TABLE search_outbox
    ADD IF NOT EXISTS attempt_count smallint NOT NULL DEFAULT 0,
    ADD IF NOT EXISTS revoked_version bigint,
    ADD IF NOT EXISTS revoked_team text,
    ADD IF NOT EXISTS waiting_version bigint,
    ADD IF NOT EXISTS max_awaited_id bigint,
    ADD IF NOT EXISTS is_revocation boolean GENERATED ALWAYS AS (revoked_version IS NOT NULL) STORED;
ALTER TABLE search_versions DROP IF EXISTS is_text_stuck;
DROP FUNCTION IF EXISTS hide_stuck_document, show_repaired_document;
DROP INDEX IF EXISTS search_outbox_is_backfill_id_idx, search_outbox_queues;
-- Private comments were a second document, with the key {notes, ORG, ID}. changes.sql deletes the document of such a key.
INSERT INTO search_outbox (key) SELECT DISTINCT key FROM comments, list_keys(comments) AS key WHERE key[1] = 'notes';
DROP FUNCTION list_keys(comments);
\ir outbox.sql
\ir backfill.sql

DO $$
BEGIN
    -- At the current versions, the cluster may have other content or a tombstone.
    PERFORM raise_version(key) FROM search_outbox;

    -- Any pending change may have taken access away, and the former team of a document is unknown.
    PERFORM enqueue_revocation(key, CASE WHEN key[1] = 'member' THEN key[3] ELSE '' END, '-infinity')
    FROM search_outbox WHERE NOT is_backfill GROUP BY key;

    -- An ACL whose names were not converted to UTF-8 escapes the removal of members, so its document is hidden until its put.
    PERFORM enqueue_revocation(key, team, '-infinity') FROM tickets, list_keys(tickets) AS key
    WHERE current_setting('server_encoding') <> 'UTF8' AND team || requester ~ '[^[:ascii:]]';
END
$$;
COMMIT;
