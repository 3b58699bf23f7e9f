-- The application's own tables. They know nothing of search.

CREATE TABLE tickets (
    org       text,
    id        bigint,
    subject   text NOT NULL,
    status    text NOT NULL DEFAULT 'open',
    requester text NOT NULL,
    team      text NOT NULL,
    PRIMARY KEY (org, id)
);

CREATE TABLE comments (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    org        text NOT NULL,
    ticket_id  bigint NOT NULL,
    body       text NOT NULL,
    -- Only the ticket's team may read a private note.
    is_private boolean NOT NULL DEFAULT false,
    FOREIGN KEY (org, ticket_id) REFERENCES tickets ON UPDATE CASCADE ON DELETE CASCADE
);
CREATE INDEX ON comments (org, ticket_id);

CREATE TABLE team_members (
    org   text,
    team  text,
    agent text,
    PRIMARY KEY (org, team, agent)
);
