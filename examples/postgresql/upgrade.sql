-- Replaces an earlier outbox, and sends everything again. Run it with psql while no feeder runs. Writes wait until it ends.
\set ON_ERROR_STOP on
BEGIN;
LOCK TABLE tickets, comments, team_members IN SHARE ROW EXCLUSIVE MODE;
DROP TABLE search_outbox;
\ir outbox.sql
\ir backfill.sql

-- At the current versions, the cluster may have other content or a tombstone.
SELECT count(raise_version(key)) AS key_count FROM search_outbox;

-- An ACL whose names were not converted to UTF-8 escapes the removal of members, so its document is hidden until its put.
SELECT count(enqueue_revocation(key, team, '-infinity')) AS hidden_key_count
FROM tickets, list_keys(tickets) AS key
WHERE current_setting('server_encoding') <> 'UTF8' AND team || requester ~ '[^[:ascii:]]';
COMMIT;
