-- Returns the bulk line of the revocation $1. It reads none of your tables, so no lock on them delays it.
-- It must name documents and members as the next statement does.
SELECT jsonb_build_object('org', key[2], 'version', revoked_version) || CASE
    WHEN key[1] = 'member' THEN jsonb_build_object('op', 'remove_member', 'group', key[3], 'principal', 'user:' || key[4])
    ELSE jsonb_build_object('op', 'set_acl', 'id', key[1] || '-' || key[3], 'allow', '[]'::jsonb)
END
FROM search_outbox WHERE id = $1;

-- STATEMENT SEPARATOR: the feeder splits the file at this comment.

-- Returns the bulk line of any other outbox entry $1, or NULL while the entry must wait. It is one statement, so the
-- version and the pending revocations come from the same snapshot as the rows that the line describes.
SELECT jsonb_build_object('org', key[2], 'version', coalesce(version, 1)) || CASE
    WHEN key[1] = 'member' THEN jsonb_build_object('group', key[3], 'principal', 'user:' || key[4])
    ELSE jsonb_build_object('id', key[1] || '-' || key[3])
END || CASE
    WHEN key[1] = 'member' AND NOT EXISTS (SELECT FROM team_members WHERE (org, team, agent) = (key[2], key[3], key[4]))
        THEN '{"op": "remove_member"}'
    -- A new member waits for the earlier revocations of the team's documents, and a document for those of the team's members.
    WHEN EXISTS (
        SELECT FROM search_outbox AS pending
        WHERE pending.is_revocation AND pending.key[2] = entry.key[2]
            AND pending.revoked_team = ANY(ARRAY['', CASE WHEN entry.key[1] = 'member' THEN entry.key[3] ELSE tickets.team END])
            AND (pending.key[1] = 'member') = (entry.key[1] <> 'member')
            AND (entry.waiting_version IS DISTINCT FROM coalesce(version, 1) OR pending.id <= entry.max_awaited_id)
    ) THEN NULL
    WHEN key[1] = 'member' THEN '{"op": "add_member"}'
    ELSE coalesce((
        SELECT jsonb_strip_nulls(jsonb_build_object(
            'op', 'put',
            'title', left(subject, 1000),
            'body', public_text,
            'sections', CASE WHEN private_text IS NOT NULL THEN jsonb_build_object('notes', private_text) END,
            'attributes', jsonb_build_object('ticket', tickets.id, 'status', status),
            'acl', jsonb_build_object(
                'version', coalesce(version, 1),
                'exact_text', true,
                'allow', ARRAY['group:' || team, 'user:' || requester],
                'sections', CASE WHEN private_text IS NOT NULL THEN jsonb_build_object('notes', jsonb_build_object('allow', ARRAY['group:' || team])) END)))
        FROM (
            SELECT left(string_agg(left(body, 1000000), E'\n\n' ORDER BY thread.id) FILTER (WHERE NOT is_private), 1000000) AS public_text,
                left(string_agg(left(body, 1000000), E'\n\n' ORDER BY thread.id) FILTER (WHERE is_private), 1000000) AS private_text
            FROM (
                SELECT id, body, is_private, sum(octet_length(body)) OVER (PARTITION BY is_private ORDER BY id) - octet_length(body) AS byte_offset FROM comments
                WHERE (comments.org, ticket_id) = (tickets.org, tickets.id)
            ) AS thread
            -- A character has at most 4 bytes, so later comments would be cut anyway.
            WHERE byte_offset < 4 * 1000000
        ) AS texts
        WHERE tickets.id IS NOT NULL
    ), '{"op": "delete"}')
END
FROM search_outbox AS entry
LEFT JOIN search_versions USING (key)
LEFT JOIN tickets ON (tickets.org, tickets.id) = (key[2], CASE WHEN key[1] = 'ticket' THEN key[3]::bigint END)
WHERE entry.id = $1;
