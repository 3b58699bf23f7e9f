package transport

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/statefile"
)

// rotationFileName exists during a rotation. It maps the names of the TLS files to their next contents.
const rotationFileName = "rotation.json"

// PrepareRotation makes the credentials in directory also trust a new authority. Like SwitchRotation and FinishRotation, it can be
// repeated, and processes with its result can talk to those with the result of the previous step.
//
// Every call generates a new key, since that of an unfinished rotation may have leaked. The authority of
// that rotation stays trusted until FinishRotation, since some processes may present its certificate.
func PrepareRotation(directory string) error {
	credentials, err := LoadCredentials(directory)
	if err != nil {
		return err
	}
	// The result replaces every copy of the credentials.
	if _, err := credentials.ReadClusterID(); err != nil {
		return err
	}
	next, err := beginRotation(directory)
	if err != nil {
		return err
	}
	authorities, err := os.ReadFile(filepath.Join(directory, authorityFileName))
	if err != nil {
		return err
	}
	return replaceCredentialFile(directory, authorityFileName, slices.Concat(next[authorityFileName], authorities))
}

// SwitchRotation replaces the certificate and its key by those of the new authority.
func SwitchRotation(directory string) error {
	next, err := readRotation(directory)
	if err == nil {
		err = checkStep(directory, next, "prepare", authorityFileName)
	}
	if err == nil {
		err = replaceCredentialFile(directory, keyFileName, next[keyFileName])
	}
	if err != nil {
		return err
	}
	return replaceCredentialFile(directory, certificateFileName, next[certificateFileName])
}

// FinishRotation ends the trust in every earlier authority.
func FinishRotation(directory string) error {
	next, err := readRotation(directory)
	if errors.Is(err, fs.ErrNotExist) {
		// A finished rotation leaves the signing key, and one authority.
		_, keyErr := os.Stat(filepath.Join(directory, signingKeyFileName))
		authorities, readErr := os.ReadFile(filepath.Join(directory, authorityFileName))
		if keyErr == nil && readErr == nil && bytes.Count(authorities, []byte(certificateHeader)) == 1 {
			return nil
		}
	}
	if err == nil {
		err = checkStep(directory, next, "switch", certificateFileName)
	}
	if err == nil {
		err = replaceCredentialFile(directory, authorityFileName, next[authorityFileName])
	}
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(directory, rotationFileName))
}

func readRotation(directory string) (next map[string][]byte, _ error) {
	content, err := os.ReadFile(filepath.Join(directory, rotationFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no rotation has begun, expected the step prepare first: %w", err)
	} else if err == nil {
		err = json.Unmarshal(content, &next)
	}
	if err != nil || len(next[authorityFileName]) == 0 || len(next[certificateFileName]) == 0 || len(next[keyFileName]) == 0 {
		return nil, errors.Join(fmt.Errorf("%s in %s is unreadable or incomplete", rotationFileName, directory), err)
	}
	return next, nil
}

// beginRotation first keeps the key that has signed the tokens.
func beginRotation(directory string) (map[string][]byte, error) {
	signingKey, err := os.ReadFile(findSigningKey(directory))
	if err == nil {
		err = replaceCredentialFile(directory, signingKeyFileName, signingKey)
	}
	next, generationErr := generateCredentialFiles()
	delete(next, tokenFileName)
	content, encodingErr := json.Marshal(next)
	if err := errors.Join(err, generationErr, encodingErr); err != nil {
		return nil, err
	}
	return next, replaceCredentialFile(directory, rotationFileName, content)
}

// checkStep fails unless step has brought its part of next to the file with name.
func checkStep(directory string, next map[string][]byte, step, name string) error {
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err == nil && !bytes.Contains(content, next[name]) {
		return fmt.Errorf("%s in %s is unchanged, expected the step %s first", name, directory, step)
	}
	return err
}

// replaceCredentialFile is atomic. The file gets the owner and the mode of the key, so that the servers can read what root has written.
func replaceCredentialFile(directory, name string, content []byte) error {
	key, err := os.Stat(filepath.Join(directory, keyFileName))
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "."+name+"-*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	owner := key.Sys().(*syscall.Stat_t)
	if err := errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(key.Mode().Perm()), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return errors.Join(os.Rename(file.Name(), filepath.Join(directory, name)), statefile.SyncDirectory(vfs.Default, directory))
}
