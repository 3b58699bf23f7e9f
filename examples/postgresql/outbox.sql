-- Records what has changed, in the transaction that changes it. A key is
-- {ticket, ORG, ID} or {member, ORG, TEAM, AGENT}.

-- An earlier outbox has a document for the private comments of each ticket, which these triggers would never revoke.
DO $$
BEGIN
    IF (SELECT prosrc LIKE '%''notes''%' FROM pg_proc WHERE oid = to_regprocedure('list_keys(comments)')) THEN
        RAISE 'the outbox has keys of the kind notes, expected only ticket and member: run upgrade.sql';
    END IF;
END
$$;

-- Rows are never deleted, so a ticket that is created again continues above its tombstone.
-- A key without a row has not changed since the triggers were installed, and has version 1.
CREATE TABLE IF NOT EXISTS search_versions (
    key     text[] PRIMARY KEY,
    version bigint NOT NULL
);

-- Every change has an entry that sends the key's current state. One that takes a reader or text away also has a revocation.
CREATE TABLE IF NOT EXISTS search_outbox (
    id              bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    key             text[] NOT NULL,
    is_backfill     boolean NOT NULL DEFAULT false,
    attempt_count   smallint NOT NULL DEFAULT 0,
    due_time        timestamptz NOT NULL DEFAULT '-infinity',
    revoked_version bigint,
    -- An empty team stands for all teams of the organization.
    revoked_team    text,
    -- While the key has waiting_version, the entry waits for no revocation with an ID above max_awaited_id.
    waiting_version bigint,
    max_awaited_id  bigint,
    is_revocation   boolean GENERATED ALWAYS AS (revoked_version IS NOT NULL) STORED
);
CREATE INDEX IF NOT EXISTS search_outbox_queues ON search_outbox (is_revocation, attempt_count, is_backfill, hashtext(key[2]), due_time, id);
CREATE INDEX IF NOT EXISTS search_outbox_keys ON search_outbox (key);
CREATE INDEX IF NOT EXISTS search_outbox_revocations ON search_outbox (key) WHERE revoked_version IS NOT NULL;
CREATE INDEX IF NOT EXISTS search_outbox_teams ON search_outbox ((key[2]), revoked_team, (key[1] = 'member')) WHERE is_revocation;

-- The upsert locks the key until the commit, so its versions rise in commit order. The clock only
-- keeps them above those already sent, after the database is restored to an earlier point.
-- The version below each new one is reserved for its revocation.
CREATE OR REPLACE FUNCTION raise_version(changed_key text[]) RETURNS void LANGUAGE sql AS $$
    INSERT INTO search_versions VALUES (changed_key, extract(epoch FROM clock_timestamp()) * 1e6)
    ON CONFLICT (key) DO UPDATE SET version = greatest(search_versions.version + 2, excluded.version);
$$;

CREATE OR REPLACE FUNCTION enqueue_key(changed_key text[]) RETURNS void LANGUAGE sql AS $$
    SELECT raise_version(changed_key);
    INSERT INTO search_outbox (key) VALUES (changed_key);
$$;

CREATE OR REPLACE FUNCTION list_keys(changed tickets) RETURNS SETOF text[] LANGUAGE sql AS $$
    SELECT ARRAY['ticket', changed.org, changed.id::text];
$$;

CREATE OR REPLACE FUNCTION list_keys(changed comments) RETURNS SETOF text[] LANGUAGE sql AS $$
    SELECT ARRAY['ticket', changed.org, changed.ticket_id::text];
$$;

CREATE OR REPLACE FUNCTION list_keys(changed team_members) RETURNS SETOF text[] LANGUAGE sql AS $$
    SELECT ARRAY['member', changed.org, changed.team, changed.agent];
$$;

-- Trigger functions keep this script's search_path, because a logical subscription applies changes with an empty one.
CREATE OR REPLACE FUNCTION enqueue_row() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
    -- OLD is null for an insert, and NEW for a delete.
    PERFORM enqueue_key(key) FROM (SELECT list_keys(OLD) UNION SELECT list_keys(NEW)) AS keys (key) WHERE key[2] IS NOT NULL ORDER BY key;
    RETURN NULL;
END
$$;

CREATE OR REPLACE TRIGGER search AFTER INSERT OR UPDATE OR DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION enqueue_row();
CREATE OR REPLACE TRIGGER search AFTER INSERT OR UPDATE OR DELETE ON comments FOR EACH ROW EXECUTE FUNCTION enqueue_row();
CREATE OR REPLACE TRIGGER search AFTER INSERT OR UPDATE OR DELETE ON team_members FOR EACH ROW EXECUTE FUNCTION enqueue_row();

-- Requires that the version has just been raised. A team is cut to the longest valid identifier, which fits the index.
CREATE OR REPLACE FUNCTION enqueue_revocation(revoked_key text[], team text, send_time timestamptz) RETURNS void LANGUAGE sql AS $$
    INSERT INTO search_outbox (key, revoked_version, revoked_team, due_time)
    SELECT key, version - 1, left(team, 256), send_time FROM search_versions WHERE key = revoked_key;
$$;

CREATE OR REPLACE FUNCTION revoke_member() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
    PERFORM enqueue_revocation(key, OLD.team, '-infinity') FROM list_keys(OLD) AS key WHERE NEW IS DISTINCT FROM OLD;
    RETURN NULL;
END
$$;

-- A document's revocation hides it from all readers, so its put has a second to make that unnecessary.
-- The revocation of edited text is sent only if the put is refused. Otherwise it only delays the team's new members until the put.
CREATE OR REPLACE FUNCTION get_revocation_time(is_access_reduced boolean) RETURNS timestamptz LANGUAGE sql AS $$
    SELECT CASE WHEN is_access_reduced THEN clock_timestamp() + interval '1 s' ELSE 'infinity' END;
$$;

CREATE OR REPLACE FUNCTION revoke_ticket() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
DECLARE
    is_access_reduced boolean := (NEW.org, NEW.id, NEW.team, NEW.requester) IS DISTINCT FROM (OLD.org, OLD.id, OLD.team, OLD.requester);
BEGIN
    PERFORM enqueue_revocation(key, OLD.team, get_revocation_time(is_access_reduced))
    FROM list_keys(OLD) AS key WHERE is_access_reduced OR NEW.subject <> OLD.subject;
    RETURN NULL;
END
$$;

CREATE OR REPLACE FUNCTION revoke_comment() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
DECLARE
    is_access_reduced boolean := (NEW.org, NEW.ticket_id, NEW.is_private) IS DISTINCT FROM (OLD.org, OLD.ticket_id, OLD.is_private);
BEGIN
    PERFORM enqueue_revocation(key, (SELECT team FROM tickets WHERE (org, id) = (OLD.org, OLD.ticket_id)), get_revocation_time(is_access_reduced))
    FROM list_keys(OLD) AS key WHERE is_access_reduced OR NEW.body <> OLD.body;
    RETURN NULL;
END
$$;

-- The triggers of a row fire in the order of their names, so these follow the ones above.
CREATE OR REPLACE TRIGGER search_revocation AFTER UPDATE OR DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION revoke_ticket();
CREATE OR REPLACE TRIGGER search_revocation AFTER UPDATE OR DELETE ON comments FOR EACH ROW EXECUTE FUNCTION revoke_comment();
CREATE OR REPLACE TRIGGER search_revocation AFTER UPDATE OR DELETE ON team_members FOR EACH ROW EXECUTE FUNCTION revoke_member();

-- TRUNCATE fires no row trigger. It also removes the rows that a snapshot or a row security policy hides, so it fails under either.
CREATE OR REPLACE FUNCTION revoke_table() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT SET row_security = off AS $$
DECLARE
    key text[];
BEGIN
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        RAISE 'TRUNCATE % has the isolation level %, expected read committed', TG_TABLE_NAME, current_setting('transaction_isolation');
    END IF;
    FOR key IN EXECUTE format('SELECT DISTINCT list_keys(removed) FROM %s AS removed ORDER BY 1', TG_RELID::regclass) LOOP
        PERFORM enqueue_key(key);
        PERFORM enqueue_revocation(key, CASE WHEN key[1] = 'member' THEN key[3] ELSE '' END, '-infinity');
    END LOOP;
    RETURN NULL;
END
$$;

CREATE OR REPLACE TRIGGER search_truncation BEFORE TRUNCATE ON tickets EXECUTE FUNCTION revoke_table();
CREATE OR REPLACE TRIGGER search_truncation BEFORE TRUNCATE ON comments EXECUTE FUNCTION revoke_table();
CREATE OR REPLACE TRIGGER search_truncation BEFORE TRUNCATE ON team_members EXECUTE FUNCTION revoke_table();

-- By default, no trigger fires under session_replication_role = replica, which logical replication and bulk loaders set.
ALTER TABLE tickets ENABLE ALWAYS TRIGGER search, ENABLE ALWAYS TRIGGER search_revocation, ENABLE ALWAYS TRIGGER search_truncation;
ALTER TABLE comments ENABLE ALWAYS TRIGGER search, ENABLE ALWAYS TRIGGER search_revocation, ENABLE ALWAYS TRIGGER search_truncation;
ALTER TABLE team_members ENABLE ALWAYS TRIGGER search, ENABLE ALWAYS TRIGGER search_revocation, ENABLE ALWAYS TRIGGER search_truncation;
