-- Returns the next outbox entries as bulk lines. It is one statement, so each version comes from the
-- same snapshot as the rows that it describes.
SELECT entry.id, jsonb_build_object('org', key[2], 'version', coalesce(version, 1)) || CASE
    WHEN key[1] = 'member' THEN jsonb_build_object(
        'op', CASE WHEN EXISTS (SELECT FROM team_members WHERE (org, team, agent) = (key[2], key[3], key[4]))
            THEN 'add_member' ELSE 'remove_member' END,
        'group', key[3],
        'principal', 'user:' || key[4])
    ELSE jsonb_build_object('id', key[1] || '-' || key[3]) || coalesce((
        SELECT jsonb_build_object(
            'op', 'put',
            'title', left(subject, 1000),
            'body', left(body, 1000000),
            'attributes', jsonb_build_object('ticket', tickets.id, 'status', status),
            'acl', jsonb_build_object(
                'version', coalesce(version, 1),
                'allow', array_remove(ARRAY['group:' || team, CASE WHEN key[1] = 'ticket' THEN 'user:' || requester END], NULL)))
        FROM tickets, LATERAL (
            SELECT string_agg(body, E'\n\n' ORDER BY comments.id) AS body FROM comments
            WHERE (comments.org, ticket_id, is_private) = (tickets.org, tickets.id, key[1] = 'notes')
        ) AS thread
        WHERE (tickets.org, tickets.id) = (key[2], key[3]::bigint) AND (key[1] = 'ticket' OR body IS NOT NULL)
    ), '{"op": "delete"}')
END
FROM (SELECT * FROM search_outbox WHERE due_time <= now() ORDER BY is_backfill, id LIMIT 500) AS entry
LEFT JOIN search_versions USING (key)
ORDER BY is_backfill, entry.id;
