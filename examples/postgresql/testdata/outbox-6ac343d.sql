-- Records what has changed, in the transaction that changes it. A key is
-- {ticket, ORG, ID}, {notes, ORG, ID} or {member, ORG, TEAM, AGENT}.

-- Rows are never deleted, so a ticket that is created again continues above its tombstone.
-- A key without a row has not changed since the triggers were installed, and has version 1.
CREATE TABLE search_versions (
    key     text[] PRIMARY KEY,
    version bigint NOT NULL
);

CREATE TABLE search_outbox (
    id          bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    key         text[] NOT NULL,
    is_backfill boolean NOT NULL DEFAULT false,
    due_time    timestamptz NOT NULL DEFAULT '-infinity'
);
CREATE INDEX ON search_outbox (is_backfill, id);

-- The upsert locks the key until the commit, so its versions rise in commit order. The clock only
-- keeps them above those already sent, after the database is restored to an earlier point.
CREATE FUNCTION enqueue_key(changed_key text[]) RETURNS void LANGUAGE sql AS $$
    INSERT INTO search_versions VALUES (changed_key, extract(epoch FROM clock_timestamp()) * 1e6)
    ON CONFLICT (key) DO UPDATE SET version = greatest(search_versions.version + 1, excluded.version);
    INSERT INTO search_outbox (key) VALUES (changed_key);
$$;

CREATE FUNCTION list_keys(changed tickets) RETURNS SETOF text[] LANGUAGE sql AS $$
    VALUES (ARRAY['ticket', changed.org, changed.id::text]), (ARRAY['notes', changed.org, changed.id::text]);
$$;

CREATE FUNCTION list_keys(changed comments) RETURNS SETOF text[] LANGUAGE sql AS $$
    SELECT ARRAY[CASE WHEN changed.is_private THEN 'notes' ELSE 'ticket' END, changed.org, changed.ticket_id::text];
$$;

CREATE FUNCTION list_keys(changed team_members) RETURNS SETOF text[] LANGUAGE sql AS $$
    SELECT ARRAY['member', changed.org, changed.team, changed.agent];
$$;

CREATE FUNCTION enqueue_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    -- OLD is null for an insert, and NEW for a delete.
    PERFORM enqueue_key(key) FROM (SELECT list_keys(OLD) UNION SELECT list_keys(NEW)) AS keys (key) WHERE key[2] IS NOT NULL ORDER BY key;
    RETURN NULL;
END
$$;

CREATE TRIGGER search AFTER INSERT OR UPDATE OR DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION enqueue_row();
CREATE TRIGGER search AFTER INSERT OR UPDATE OR DELETE ON comments FOR EACH ROW EXECUTE FUNCTION enqueue_row();
CREATE TRIGGER search AFTER INSERT OR UPDATE OR DELETE ON team_members FOR EACH ROW EXECUTE FUNCTION enqueue_row();
