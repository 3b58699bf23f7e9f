-- Enqueues everything, behind the live changes. Run it after outbox.sql. It locks no row and changes
-- no version, so it is safe during writes and safe to repeat.
INSERT INTO search_outbox (key, is_backfill)
SELECT key, true FROM (
    SELECT list_keys(team_members) FROM team_members
    UNION SELECT list_keys(tickets) FROM tickets
    UNION SELECT key FROM search_versions
) AS keys (key);
