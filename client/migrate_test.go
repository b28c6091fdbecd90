package client

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

func TestAStoreIsMigratedWhollyOrNotAtAll(t *testing.T) {
	present := migrations
	defer func() { migrations = present }()
	const key = "\xffmarks"
	mark := func(with string, outcome error) migration {
		return func(b *boltfile.Bucket, _ string) error {
			return errors.Join(b.Put([]byte(key), []byte(string(b.Get([]byte(key)))+with)), outcome)
		}
	}
	dir := t.TempDir()
	open := func(later ...migration) (marks string, err error) {
		migrations = slices.Concat(present, later)
		s, _, err := openStore(dir, quorum.Hash{}, nil)
		if err != nil {
			return "", err
		}
		records, err := s.load(stateBucket)
		if last := records[len(records)-1]; string(last.Key) == key {
			marks = string(last.Value)
		}
		return marks, errors.Join(err, s.close())
	}
	opens := func(want string, later ...migration) {
		t.Helper()
		if marks, err := open(later...); marks != want || err != nil {
			t.Fatalf("the store has %q, want %q: %v", marks, want, err)
		}
	}

	opens("")
	failure := errors.New("failure")
	if _, err := open(mark("a", nil), mark("b", failure)); !errors.Is(err, failure) {
		t.Fatalf("a migration that fails gives %v", err)
	}
	opens("") // even for the old client
	opens("ab", mark("a", nil), mark("b", nil))
	opens("ab", mark("a", nil), mark("b", nil))

	both := fmt.Sprintf("format %d, and this client reads formats up to %d", len(present)+3, len(present)+1)
	if _, err := open(); err == nil || !strings.Contains(err.Error(), both) {
		t.Errorf("the old client says %v, want %q", err, both)
	}
}

// ToFormat3 takes the hashes out of the records of a directory's files.
func ToFormat3(dir string) error {
	db, err := boltfile.Open(filepath.Join(dir, stateFile))
	if err != nil {
		return err
	}
	s := &store{db: db}
	records, err := s.load(stateBucket)
	for i, r := range records {
		switch r.Key[0] {
		case tableOwner:
			r.Value[0] = 3
		case tablePost:
			var p post
			err = errors.Join(err, wire.Decode(r.Value, wire.Func(p.code)))
			records[i].Value = wire.Encode(wire.Func(p.codeLetter))
		}
	}
	_, failure := s.transact(db, writes{records: records})
	return errors.Join(err, failure, db.Close())
}

func TestAReceiptFileOfAnotherVersionIsRefusedWhateverItsFields(t *testing.T) {
	for _, version := range []int{1, 99} {
		_, err := ParseDossier(fmt.Appendf(nil, `{"network": "other", "version": %d}`, version))
		both := fmt.Sprintf("version is %d, and this program reads versions 2 to %d", version, dossierVersion)
		if err == nil || !strings.Contains(err.Error(), both) {
			t.Errorf("got %v, want %q", err, both)
		}
	}
}
