-- Replaces an earlier outbox, and sends everything again. Run it with psql while no feeder runs. Writes wait until it ends.
\set ON_ERROR_STOP on
BEGIN;
LOCK TABLE tickets, comments, team_members IN SHARE ROW EXCLUSIVE MODE;
DROP TABLE search_outbox;
\ir outbox.sql
\ir backfill.sql

DO $$
BEGIN
    -- At the current versions, the cluster may have other content or a tombstone.
    PERFORM raise_version(key) FROM search_outbox;

    -- An ACL whose names were not converted to UTF-8 escapes the removal of members, so its document is hidden until its put.
    PERFORM enqueue_revocation(key, team, '-infinity') FROM tickets, list_keys(tickets) AS key
    WHERE current_setting('server_encoding') <> 'UTF8' AND team || requester ~ '[^[:ascii:]]';
END
$$;
COMMIT;
