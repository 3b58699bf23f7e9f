package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"
)

// docs/development/formats/transfer.md has the layout of a backup.
const (
	backupVersion = 1
	headerPrefix  = `{"genswitch_backup":`
	trailerPrefix = `{"genswitch_backup_end":`
)

type backupHeader struct {
	Version int    `json:"genswitch_backup"`
	Org     string `json:"org,omitzero"`
	After   string `json:"after,omitzero"`
}

type backupTrailer struct {
	ChangeCount int64  `json:"genswitch_backup_end"`
	Checksum    string `json:"xxh3"`
	Position    string `json:"position"`
}

// lineDigest counts and hashes lines, independently of their terminators.
type lineDigest struct {
	hasher    xxh3.Hasher
	lineCount int64
}

func (d *lineDigest) addLine(line []byte) {
	// A Hasher never fails.
	_, _ = d.hasher.Write(line)
	_, _ = d.hasher.WriteString("\n")
	d.lineCount++
}

func (d *lineDigest) formatChecksum() string { return fmt.Sprintf("%016x", d.hasher.Sum64()) }

func writeJSONLine(output io.Writer, value any) error {
	line, err := json.Marshal(value)
	if err == nil {
		_, err = output.Write(append(line, '\n'))
	}
	return err
}

// backupVerifier checks the backups in a stream of lines. Backups may be concatenated.
type backupVerifier struct {
	// digest is nil outside a backup.
	digest *lineDigest
}

// checkLine reports whether line is a header or a trailer.
func (v *backupVerifier) checkLine(line []byte) (isFraming bool, err error) {
	switch {
	case bytes.HasPrefix(line, []byte(headerPrefix)):
		var header backupHeader
		if err := json.Unmarshal(line, &header); err != nil || header.Version != backupVersion {
			return true, fmt.Errorf("the backup header is %.80q, but this build reads only format version %d", line, backupVersion)
		}
		err = v.checkEnd()
		v.digest = &lineDigest{}
		return true, err
	case bytes.HasPrefix(line, []byte(trailerPrefix)):
		return true, v.checkTrailer(line)
	case len(line) > 1 && bytes.HasPrefix([]byte(headerPrefix), line):
		return true, errors.New("the backup is truncated in its header or trailer; export it again")
	case v.digest != nil:
		v.digest.addLine(line)
	}
	return false, nil
}

func (v *backupVerifier) checkTrailer(line []byte) error {
	var trailer backupTrailer
	if err := json.Unmarshal(line, &trailer); err != nil {
		return fmt.Errorf("the backup is truncated or damaged in its trailer: %w", err)
	}
	digest := v.digest
	if v.digest = nil; digest == nil {
		return fmt.Errorf("the backup has a trailer for %d changes but no header; to import a part of a backup, remove the trailer too", trailer.ChangeCount)
	}
	if checksum := digest.formatChecksum(); digest.lineCount != trailer.ChangeCount || checksum != trailer.Checksum {
		return fmt.Errorf("the backup is damaged: it has %d changes with checksum %s, expected %d with checksum %.16q; to import an edited backup, remove its first and last lines",
			digest.lineCount, checksum, trailer.ChangeCount, trailer.Checksum)
	}
	return nil
}

func (v *backupVerifier) checkEnd() error {
	if v.digest != nil {
		return fmt.Errorf("the backup is truncated: no trailer follows its %d changes; export it again", v.digest.lineCount)
	}
	return nil
}
