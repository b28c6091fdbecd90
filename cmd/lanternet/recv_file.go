package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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
	if len(stem) > maxStem {
		stem = strings.TrimRight(strings.ToValidUTF8(stem[:maxStem], ""), ". ") // Windows ignores those at the end
	}
	if !filepath.IsLocal(stem + extension) { // Windows takes it for a device, such as NUL or COM1
		stem = "_" + stem
	}
	return stem, extension
}

// draftPrefix is followed by a letter's ID, a dash and a random text.
const draftPrefix = ".lanternet-"

// folder is a directory in which letters are saved.
type folder struct {
	path string
	// drafts returns those that were there at the first call. A kill has left them, or their writers are at work.
	drafts func() []string
}

func newFolder(path string) folder {
	return folder{path, sync.OnceValue(func() []string {
		dir, err := os.Open(path)
		if err != nil {
			return nil // a draft that is left only takes room
		}
		defer dir.Close()
		names, _ := dir.Readdirnames(0)
		return slices.Clone(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, draftPrefix) }))
	})}
}

// save syncs a letter's content into the folder, whole or not at all, and returns its path. It replaces no file:
// a name that another letter has is told apart by the letter's ID. So a letter that comes again makes no second file.
// Several commands may save one letter at once.
func (f folder) save(name string, id quorum.Hash, content io.Reader) (path string, err error) {
	dir := f.path
	if err := rawio.MakeDir(dir, 0o777); err != nil {
		return "", err
	}
	prefix := fmt.Sprintf("%s%.32s-", draftPrefix, id)
	draft := filepath.Join(dir, prefix+rand.Text())
	sum, err := writeDraft(draft, id, content)
	defer os.Remove(draft)
	if err != nil {
		return "", err
	}
	if path, err = publishFile(draft, name, id, sum); err != nil { // a name that the system refuses stops no reading
		path, err = publishFile(draft, fmt.Sprintf("%.32s", id), id, sum)
	}
	if err != nil {
		return "", err
	}
	// The letter's other drafts were left by a kill, or else their writers will find the file.
	for _, other := range f.drafts() {
		if strings.HasPrefix(other, prefix) {
			_ = os.Remove(filepath.Join(dir, other)) // one that is left only takes room
		}
	}
	return path, rawio.SyncDir(dir)
}

// publishFile gives a draft the first name that is free, or finds its letter under an earlier one. Two letters may have
// the same name and content, so a file without the ID in its name is the letter's only if it is marked so.
// A sender can work out any of these names and take it beforehand, so they have no end.
func publishFile(draft, name string, id quorum.Hash, sum []byte) (path string, err error) {
	stem, extension := safeName(name)
	for n, suffix := 1, ""; ; n++ {
		path = filepath.Join(filepath.Dir(draft), stem+suffix+extension)
		err = rawio.Publish(draft, path)
		if err == nil || (n > 1 || isLetter(path, id)) && hasSum(path, sum) {
			return path, nil
		}
		if _, free := os.Lstat(path); free != nil {
			return "", err
		}
		suffix = fmt.Sprintf("-%.8s", id)
		if n > 1 {
			suffix += fmt.Sprint("-", n)
		}
	}
}

func writeDraft(path string, id quorum.Hash, content io.Reader) (sum []byte, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	rawio.Inherit(path)
	markAsDownloaded(path)
	markAsLetter(path, id)
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(file, hash), content)
	return hash.Sum(nil), errors.Join(err, file.Sync(), file.Close())
}

// hasSum reports whether a regular file has some content, on disk.
func hasSum(path string, sum []byte) bool {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.OpenFile(path, rawio.ReadAndSync, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return err == nil && bytes.Equal(hash.Sum(nil), sum) && file.Sync() == nil
}
