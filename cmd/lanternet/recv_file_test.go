package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

func TestASendersNameLeavesNoDirectoryAndReplacesNoFile(t *testing.T) {
	outer := t.TempDir()
	dir := filepath.Join(outer, "inbox")
	os.Mkdir(dir, 0o700)
	os.Symlink(filepath.Join(outer, "target"), filepath.Join(dir, "link"))
	cases := [][2]string{
		{"März 2027.pdf", "März 2027.pdf"}, {"März 2027.pdf", "März 2027-01000000.pdf"}, {"link", "link-02000000"},
		{"../up", "up"}, {outer + "/absolute", "absolute"}, {`..\..\back`, "back"}, {"..", "file"},
		{"", "file-07000000"}, {".profile", "profile"}, {"--force", "force"}, {"a\x00\n\u202e.txt", "a___.txt"},
		{strings.Repeat("€", 80) + ".txt", strings.Repeat("€", 53) + ".txt"},
	}
	for range 2 { // as after a kill
		for i, c := range cases {
			id := quorum.Hash{byte(i)}
			path, err := newFolder(dir).save(c[0], id, strings.NewReader(id.String()))
			if saved, _ := os.ReadFile(path); path != filepath.Join(dir, c[1]) || string(saved) != id.String() {
				t.Errorf("%q is saved as %q: %v", c[0], path, err)
			}
		}
	}
	inside, _ := os.ReadDir(dir)
	if outside, _ := os.ReadDir(outer); len(inside) != len(cases)+1 || len(outside) != 1 {
		t.Errorf("the directory has %v, and its parent %v", inside, outside)
	}
}

// Windows ignores the spaces and dots at a name's end, so a cut that left them would name a device.
func TestANameIsMadeSafeAfterItIsCut(t *testing.T) {
	for _, name := range []string{"COM9" + strings.Repeat(" ", 156) + "x", "COM9" + strings.Repeat(" .", 99) + "x.txt"} {
		if stem, extension := safeName(name); strings.TrimPrefix(stem, "_") != "COM9" || !filepath.IsLocal(stem+extension) {
			t.Errorf("%q becomes %q", name, stem+extension)
		}
	}
}

func TestNoDevicesNameIsAPartners(t *testing.T) {
	for _, name := range []string{"nul", "con", "aux", "com1"} {
		if valid := validName(name); valid != (runtime.GOOS != "windows") {
			t.Errorf("%s is a valid name: %v", name, valid)
		}
	}
}

// A path has at most 4,096 bytes, of which the folder leaves 100.
func TestAFileWhoseNameIsRefusedIsSavedUnderItsID(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the limit is that of Linux")
	}
	dir := t.TempDir()
	for len(dir) < 3996 {
		dir = filepath.Join(dir, "folder")
	}
	path, err := newFolder(dir).save(strings.Repeat("x", 150), quorum.Hash{1}, strings.NewReader("the letter"))
	if saved, _ := os.ReadFile(path); string(saved) != "the letter" || !strings.HasPrefix(filepath.Base(path), "0100") {
		t.Errorf("it is saved as %q: %v", filepath.Base(path), errors.Unwrap(err))
	}
}

func TestTwoLettersWithOneNameAndContentGetTwoFiles(t *testing.T) {
	f := newFolder(t.TempDir())
	for range 2 { // as after a kill
		for i, want := range []string{"order.txt", "order-01000000.txt"} {
			if path, err := f.save("order.txt", quorum.Hash{byte(i)}, strings.NewReader("tea")); filepath.Base(path) != want {
				t.Errorf("letter %d is saved as %q: %v", i, path, err)
			}
		}
	}
}

func TestASenderCannotTakeEveryNameOfAFile(t *testing.T) {
	dir, id := t.TempDir(), quorum.Hash{1}
	for taken := range 10 {
		path, err := newFolder(dir).save("a.txt", id, strings.NewReader("the letter"))
		if saved, _ := os.ReadFile(path); string(saved) != "the letter" {
			t.Fatalf("with %d of its names taken, it is saved as %q: %v", taken, path, err)
		}
		if err := os.WriteFile(path, fmt.Append(nil, "an earlier letter ", taken), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// The second command has written half of the letter when the first finishes.
func TestTwoCommandsSaveOneFileAtOnce(t *testing.T) {
	dir := t.TempDir()
	begin := func() (finish func()) {
		content, feed := io.Pipe()
		done := make(chan struct{})
		go func() {
			defer close(done)
			path, err := newFolder(dir).save("a.txt", quorum.Hash{1}, content)
			if saved, _ := os.ReadFile(path); err != nil || string(saved) != "two halves" {
				t.Errorf("%q has %q: %v", path, saved, err)
			}
		}()
		io.WriteString(feed, "two ")
		return func() {
			io.WriteString(feed, "halves")
			feed.Close()
			<-done
		}
	}
	finishFirst, finishSecond := begin(), begin()
	finishFirst()
	finishSecond()
	if inside, _ := os.ReadDir(dir); len(inside) != 1 {
		t.Errorf("the directory has %v", inside)
	}
}

// A listing for each file would take seconds in a large folder. So a draft that comes after the first is not seen.
func TestAFolderIsListedOnceForTheDraftsThatKillsHaveLeft(t *testing.T) {
	f := newFolder(t.TempDir())
	for i, removed := range []bool{true, false} {
		id := quorum.Hash{byte(i)}
		draft := filepath.Join(f.path, fmt.Sprintf("%s%.32s-left", draftPrefix, id))
		if err := os.WriteFile(draft, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := f.save("a.txt", id, strings.NewReader("the letter"))
		if _, missing := os.Stat(draft); err != nil || (missing != nil) != removed {
			t.Errorf("file %d: %v, and its draft: %v", i, err, missing)
		}
	}
}
