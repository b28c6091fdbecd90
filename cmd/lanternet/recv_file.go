package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/quorum"
)

// Together with an ID these leave a name under the 255 bytes that file systems take.
const maxStem, maxExtension = 160, 20

// safeName turns a sender's name for a file into one that names no directory, no hidden file and no option.
func safeName(name string) (stem, extension string) {
	name = strings.Map(func(r rune) rune {
		if !unicode.IsGraphic(r) || strings.ContainsRune(`<>:"|?*`, r) {
			return '_'
		}
		return r
	}, name[strings.LastIndexAny(name, `/\`)+1:])
	name = cmp.Or(strings.TrimRight(strings.TrimLeft(name, ".- "), ". "), "file")
	if extension = filepath.Ext(name); len(extension) > maxExtension {
		extension = ""
	}
	stem = strings.TrimSuffix(name, extension)
	return strings.ToValidUTF8(stem[:min(len(stem), maxStem)], ""), extension
}

// saveFile syncs a letter's content into a directory, whole or not at all, and returns its path. It replaces no file:
// a name that other content has is told apart by the letter's ID. So a letter that comes again makes no second file.
func saveFile(dir, name string, id quorum.Hash, content io.Reader) (path string, err error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return "", err
	}
	draft := filepath.Join(dir, fmt.Sprintf(".lanternet-%.16s", id))
	_ = os.Remove(draft) // one that a kill has left may be linked to a finished file, so it is not written again
	sum, err := writeDraft(draft, content)
	defer os.Remove(draft)
	if err != nil {
		return "", err
	}
	stem, extension := safeName(name)
	for _, suffix := range []string{"", fmt.Sprintf("-%.8s", id), "-" + id.String()} {
		path = filepath.Join(dir, stem+suffix+extension)
		err = rawio.Publish(draft, path)
		if err == nil || errors.Is(err, fs.ErrExist) && hasSum(path, sum) {
			return path, errors.Join(rawio.SyncDir(dir), rawio.SyncDir(filepath.Dir(filepath.Clean(dir))))
		}
	}
	return "", err
}

func writeDraft(path string, content io.Reader) (sum []byte, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(file, hash), content)
	return hash.Sum(nil), errors.Join(err, file.Sync(), file.Close())
}

// hasSum reports whether a regular file has some content, on disk.
func hasSum(path string, sum []byte) bool {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return err == nil && bytes.Equal(hash.Sum(nil), sum) && file.Sync() == nil
}
