# `import` checked a file with a byte order mark against `--encoding`

**Found by** an independent model-run test of the connectors.

**Symptom** A UTF-8 file that quoted a garbled word was refused under `--encoding windows-1252`.

**Cause** The mark overrode the flag for decoding, but not for the validation.

**Fix** It resets that input's encoding.

**Test** `TestByteOrderMarkOverridesEncodingInValidation`.

**Cost** None.
