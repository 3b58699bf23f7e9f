# Tokens were signed with the name of a curve

**Found by** an independent model-run test of operations.

**Symptom** With keys from `openssl ecparam -genkey`, a token survived the replacement of every credential.

**Cause** The secret derived from the file's first PEM block. That was `EC PARAMETERS`, the same ten bytes in every such file. A leading certificate had the same effect.

**Fix** The secret derives from the first block that parses as a private key. A block's label is not trusted, since an empty `PRIVATE KEY` block would be as public.

**Test** `TestSecretsDeriveOnlyFromPrivateKey`, which also pins the secret of an ordinary key file.

**Cost** The tokens and cursors of an affected cluster end at each upgraded router. Anybody could compute them, so they cannot be kept.
