# The mode of a repository's files

The model-run test of the operator's tools noted that a standby under another user ID cannot read a directory repository. Its files have mode 0600, and its directories 0700.
The docs asked for "read access" and named no user ID. They now do.

The modes stay. The objects are unencrypted and hold every document, so mode 0640 would show them to the group of the mount on every existing installation.
A default ACL does not help either, since the mode of the creation masks it. A standby under another user needs an ID-mapped mount, or S3.
