# A crash left index files that no erasure reached

**Found by** a model-run reading of the journal and the code.

**Symptom** After restored disks had dropped a generation of the lost history, a crash before the deletion left its files. The test plants such a directory; no crash was timed to hit it.

**Cause** A start kept every generation whose ID exceeds the configuration's last one, since a later record of the log may create it.

**Fix** Each replica deletes those files after its first read barrier. Deleting them at the start, or at an erasure, could cost the index of a generation whose record is still to be replayed.

**Test** `TestStartDeletesFilesOfLostGeneration`.

**Cost** One read barrier for each replica at a start.
