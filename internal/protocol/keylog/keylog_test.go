package keylog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

func TestOnlyTheDeletedKeysOfABlockAreSpent(t *testing.T) {
	keys := []string{"a", "a0", "a00", "a000", "a0000", "a1", "a01", "a1000", "a2000", "7", "07", "1007", "a1b"}
	for _, deleted := range keys {
		set := NewSet()
		set.Merge(Page{Contents: Contents{Spent: BlocksOf([]string{deleted})}}, [8]byte{})
		for _, key := range keys {
			if _, stage := set.Get(key); (stage == Spent) != (key == deleted) {
				t.Errorf("%s is deleted, and the stage of %s is %d", deleted, key, stage)
			}
		}
	}
	numbers := map[string]bool{}
	for _, n := range rand.Perm(blockSize) {
		numbers[fmt.Sprintf("a%03d", n)] = true
	}
	if blocks := BlocksOf(slices.Collect(maps.Keys(numbers))); len(blocks) != 1 || len(wire.Encode(&blocks[0])) != 16 {
		t.Errorf("a whole block is %v", blocks)
	}
}

// One identity's later message says nothing of another's spent key, and one's taken key holds up no other's.
func TestIdentitiesThatShareALogAreJudgedApart(t *testing.T) {
	l, other, bob := NewReplica(NewSet()), "other ", Identity{1}
	offers := []Offer{
		{Entry{Key: "a", To: bob}}, {Entry{Key: other + "a", To: bob}}, {Entry{Key: other + "b", To: bob}},
	}
	l.set.Merge(Page{
		Kind: Whole, Contents: Contents{[]Entry{offers[1].Entry}, BlocksOf([]string{"a"}), nil},
	}, [8]byte{})
	if got := l.Judge(offers); !slices.Equal(got, []Verdict{Taken, Granted, Undecided}) {
		t.Errorf("the verdicts are %v", got)
	}
	if claims := l.NewClaims(offers).Entries; len(claims) != 1 {
		t.Errorf("the claims are %v", claims)
	}
}

func TestAnOpeningOfFormat3IsRead(t *testing.T) {
	p, err := DecodePage(wire.Join([]byte{0, 3}, &Page{Edition: 7, Kind: Opening, Term: Term{Count: 2}}))
	if err != nil || p.Kind != Opening || p.Term.Count != 2 {
		t.Errorf("got %+v, %v", p, err)
	}
}

func TestAClaimOfFormat4KeepsItsPlace(t *testing.T) {
	at := Place{Stream: [8]byte{1}, Position: mail.Position{Number: 7}}
	old := &Page{Edition: 3, Kind: Whole, Contents: Contents{Entries: []Entry{{Key: "a", Place: &at}}}}
	read, err := DecodePage(wire.Join([]byte{0, 4}, old))
	if err != nil {
		t.Fatal(err)
	}
	restated, err := DecodePage(read.Encode())
	if err != nil || *restated.Entries[0].Place != at || at.Number() != 7 {
		t.Errorf("got %+v, %v", restated, err)
	}
}

func TestAClaimHasARankFromFormat6On(t *testing.T) {
	for _, origin := range []Origin{{}, {Order: 3}} {
		for format, rank := range map[byte]uint64{5: 0, 6: 1 << 50} {
			at := Place{Position: mail.Position{Number: 1}, Rank: rank, Origin: origin}
			page := &Page{Kind: Whole, Contents: Contents{Entries: []Entry{{Key: "a", Place: &at}}}}
			read, err := DecodePage(wire.Join([]byte{0, format}, page.in(format)))
			if err != nil || *read.Entries[0].Place != at {
				t.Errorf("format %d gives %+v, %v", format, read, err)
			}
		}
	}
}

// A simulator can replay a replica only if no order of a map shows in what that writes.
func TestTheSamePagesInAnyOrderGiveTheSameContents(t *testing.T) {
	var pages []Page
	for i := range 50 {
		key := fmt.Sprint(i, "-key")
		pages = append(pages, Page{Edition: uint64(i), Kind: Whole, Contents: Contents{
			Entries: []Entry{{Key: key + "-claimed"}, {Key: key, Receipt: &Receipt{ID: [32]byte{byte(i)}}}},
			Spent:   BlocksOf([]string{key + "-spent", fmt.Sprint(i/10, "-key")}),
			Marks:   []Mark{MarkOf(key, [32]byte{byte(i)}, ReplyKind)},
		}})
	}
	var said [2]Contents
	for i := range said {
		set := NewSet()
		for _, at := range rand.Perm(len(pages)) {
			set.Merge(pages[at], [8]byte{})
		}
		said[i] = set.UpTo(50)
	}
	if len(said[0].Marks) != 45 || !reflect.DeepEqual(said[0], said[1]) {
		t.Errorf("one set says %v, and the other %v", said[0], said[1])
	}
}

// The pages of the copy that lost a place in the term's stream are sent again in another stream.
func TestAPageInAnotherStreamThanItsTermsClaimsNothing(t *testing.T) {
	term := Term{Count: 1, Stream: [8]byte{1}}
	page := Page{Edition: 1, Kind: Whole, Term: term, Contents: Contents{Entries: []Entry{{Key: "a/1"}}}}
	for stream, counts := range map[[8]byte]bool{term.Stream: true, {2}: false} {
		s := NewSet()
		s.Merge(page, stream)
		_, stage := s.Get("a/1")
		if _, whole, _ := s.Head(); (stage != Free) != counts || (whole == term) != counts {
			t.Errorf("in stream %x the key is at stage %v, and the whole term is %v", stream, stage, whole)
		}
	}
}
