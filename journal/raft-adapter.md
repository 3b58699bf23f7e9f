# Where do the forged Raft messages live?

Twelve places of `changelog` built a message that no peer had sent, or changed the configuration ahead of the log. Each relied on behavior that etcd's Raft does not document, and only tests of whole clusters covered them.

| Option | Result |
| --- | --- |
| Fork the library, and add the operations | Rejected without a trial: every upgrade would need a merge. |
| One adapter, `raftnode.Node` | Chosen. It sends the same messages as before, so nothing changes between releases. Its tests run one real `RawNode`, without a network or a clock. |

The tests state what each operation changes, and that no peer gets a message from it. `Node` still embeds `RawNode`, since the group uses most of its methods. `MsgSnap` is rebuilt outside the adapter: a peer has sent it, as a stream.

`kv.DB` had the opposite problem: it embedded Pebble's handle, whose methods bypass the deferred writes. Unexporting it showed that `NewIterWithContext` would have missed them too. Nothing had called it.
