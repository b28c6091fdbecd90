package checkpoint

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// section returns the reports of seven members, named "0" to "6". Each letter is a member's renewal, and a dot is none.
func section(renewals string) Reports {
	var census chain.Census
	for i := range renewals {
		census.Members = append(census.Members, chain.Node{Contact: chain.Contact{Key: quorum.PublicKey{byte(i)}, API: fmt.Sprint(i)}})
	}
	reports := Reports{}
	for i, member := range census.Members {
		status := call.Status{Node: member, Census: census}
		if renewals[i] != '.' {
			status.Renewal = &chain.Ref{Generation: 1, ID: quorum.Hash{renewals[i]}}
		}
		reports[member.API] = status
	}
	return reports
}

func TestOnlyWhatAnHonestMemberReportsIsSigned(t *testing.T) {
	for renewals, want := range map[string]string{
		".......": "", "xx.....": "", "aaa....": "a", "xxaaaaa": "a", "aaabbb.": "rivals",
		".xxx...": "", ".xxxxx.": "", "axxx..a": "",
	} {
		drafts, err := section(renewals).Agreed([]string{"0", "6"})
		got := ""
		for _, draft := range drafts {
			got += string(draft.Key.ID[:1])
		}
		if err != nil {
			got = "rivals"
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", renewals, got, want)
		}
	}
}

func TestAMemberCannotSpeakForOthers(t *testing.T) {
	reports := section(".x.....")
	for i := range 7 {
		lie := reports["1"]
		lie.Node.Key = quorum.PublicKey{byte(i)}
		reports[fmt.Sprint("elsewhere", i)] = lie
	}
	if drafts, _ := reports.Agreed([]string{"0"}); len(drafts) > 0 {
		t.Error("one member's word was enough")
	}
}

// absence returns the reports that an anchor gets after three weeks away. Of its 24 former fellows 15 are
// honest and have moved on. Whoever answers at the other 9 URLs reports a fake renewal of the anchor's old key.
func absence() (reports Reports, fake, genuine chain.Ref) {
	reports = section(strings.Repeat(".", 25))
	old := chain.Ref{Generation: 3, ID: quorum.Hash{'o'}}
	fake, genuine = chain.Ref{Generation: 4, ID: quorum.Hash{'x'}}, chain.Ref{Generation: 507, ID: quorum.Hash{'a'}}
	for i := range 25 {
		status := reports[fmt.Sprint(i)]
		switch status.Ref = old; {
		case i > 9:
			status.Ref = genuine
		case i > 0:
			status.Renewal = &fake
		}
		reports[fmt.Sprint(i)] = status
	}
	return reports, fake, genuine
}

func signed(reports Reports, trusted ...string) (keys []chain.Ref) {
	drafts, _ := reports.Agreed(trusted)
	for _, draft := range drafts {
		keys = append(keys, draft.Key)
	}
	return keys
}

func TestNothingIsSignedOnTheWordOfFormerMembers(t *testing.T) {
	reports, fake, genuine := absence()
	if keys := signed(reports, "0"); len(keys) > 0 {
		t.Errorf("it signs %v, which no trusted node reports", keys)
	}
	if keys := signed(reports, "0", "24"); !slices.Equal(keys, []chain.Ref{genuine}) {
		t.Errorf("with a present member named too, it signs %v", keys)
	}
	// An expired quorum can also lead the anchor itself to agree on the fake.
	misled := reports["0"]
	misled.Renewal = &fake
	reports["0"] = misled
	if _, err := reports.Agreed([]string{"0"}); err == nil {
		t.Error("a renewal passes though most of the section has moved on")
	}
	if keys := signed(reports, "0", "24"); !slices.Equal(keys, []chain.Ref{genuine}) {
		t.Errorf("with the anchor misled, it signs %v", keys)
	}
	// One trusted node that has moved on is enough, even if nobody bears it out.
	for i := 10; i < 24; i++ {
		delete(reports, fmt.Sprint(i))
	}
	if keys := signed(reports, "0", "24"); len(keys) > 0 {
		t.Errorf("against a trusted node's word, it signs %v", keys)
	}
}

func TestOnlyPrivateConnectionsAreTrusted(t *testing.T) {
	for url, want := range map[string]bool{
		"127.0.0.1:7401": true, "http://localhost:1": true, "http://[::1]:1": true, "https://a.example": true,
		"a.example:7401": false, "http://192.0.2.1": false, "http://localhost@a.example": false, "http://localhost.a.example": false,
	} {
		if Private(url) != want {
			t.Errorf("%s: want %v", url, want)
		}
	}
}

// In three weeks a section may have split more than once, so no third of the old roster need hold the same key.
func TestFellowsWhoHaveMovedOnNeedNotAgreeToStopARenewal(t *testing.T) {
	reports, fake, genuine := absence()
	misled := reports["0"]
	misled.Renewal = &fake
	reports["0"] = misled
	for i := 10; i < 25; i++ {
		status := reports[fmt.Sprint(i)]
		status.Ref = chain.Ref{Prefix: genuine.Prefix.Child(i % 2), Generation: genuine.Generation, ID: quorum.Hash{byte(i % 2)}}
		reports[fmt.Sprint(i)] = status
	}
	if keys := signed(reports, "0"); len(keys) > 0 {
		t.Errorf("it signs %v, against 15 honest reports", keys)
	}
}

// A link that is made as its parent expires is taken only by the members whose clocks are slow.
func TestMembersThatHoldAKeyAndThoseThatWaitForItCountTogether(t *testing.T) {
	reports := section("..aa...")
	key := *reports["2"].Renewal
	for _, url := range []string{"0", "1"} {
		status := reports[url]
		status.Ref = key
		reports[url] = status
	}
	if keys := signed(reports, "0"); !slices.Equal(keys, []chain.Ref{key}) {
		t.Errorf("it signs %v", keys)
	}
}

// The anchor's false key is of a distant section, so its status cannot show that it lags.
func TestASectionIsGivenACheckpointIfSomeNodeReportsARival(t *testing.T) {
	reports := section(".......")
	if drafts, _ := reports.Agreed([]string{"0"}); len(drafts) > 0 {
		t.Fatal("there is something to sign though nobody lags")
	}
	reports["anchor"] = call.Status{Ref: chain.Ref{Generation: 9}, Counters: call.Counters{Rivals: 1}}
	drafts, err := reports.Agreed([]string{"0"})
	if err != nil || len(drafts) != 1 || len(reports.Lagging(drafts[0].Key)) != 7 {
		t.Errorf("got %v, %v", drafts, err)
	}
}

// It has lost its disk, and is in a distant section. It goes back to no key that it cannot trust.
func TestAMemberThatHasStrayedIsGivenItsSectionsKey(t *testing.T) {
	var root address.Prefix
	present := chain.Ref{Prefix: root.Child(1).Child(1), Generation: 5, ID: quorum.Hash{'a'}}
	reports := section(".......")
	for url, status := range reports {
		if status.Ref, status.Key.Roster = present, status.Census.Roster(); url == "6" {
			status = call.Status{Node: status.Node, Ref: chain.Ref{Prefix: root.Child(0).Child(0), Generation: 9}}
		}
		reports[url] = status
	}
	drafts, err := reports.Agreed([]string{"0"})
	if lagging := reports.Lagging(present); err != nil || len(drafts) != 1 || drafts[0].Key != present || !slices.Equal(lagging, []string{"6"}) {
		t.Errorf("%d checkpoints go to %v: %v", len(drafts), lagging, err)
	}
}

// Five of seven made a key just before an outage, and three of those have old disks. Neither side can catch up without the other.
func TestAKeyThatFewRememberIsGivenToThoseWhoAreBehind(t *testing.T) {
	parent, latest := chain.Ref{Generation: 3, ID: quorum.Hash{'p'}}, chain.Ref{Generation: 4, ID: quorum.Hash{'a'}}
	for name, c := range map[string]struct {
		named string
		rest  call.Status
		want  bool
	}{
		"a node that has it is named":     {"0", call.Status{Ref: parent}, true},
		"only the others' word is for it": {"6", call.Status{Ref: parent}, false},
		"the rest have agreed on another": {"0", call.Status{Ref: parent, Renewal: &chain.Ref{Generation: 4, ID: quorum.Hash{'x'}}}, false},
		"theirs is a younger branch":      {"0", call.Status{Ref: parent, Key: chain.Key{Birth: time.Unix(1, 0)}}, false},
		"they know of a fork":             {"0", call.Status{Ref: parent, Forks: []*chain.Fork{{}}}, false},
	} {
		reports := section(".......")
		for url, status := range reports {
			if status.Ref = latest; url > "1" {
				status.Ref, status.Renewal, status.Key.Birth, status.Forks = c.rest.Ref, c.rest.Renewal, c.rest.Key.Birth, c.rest.Forks
			}
			reports[url] = status
		}
		isLatest := func(d *Draft) bool { return d.Key == latest }
		if drafts, _ := reports.Agreed([]string{c.named}); slices.ContainsFunc(drafts, isLatest) {
			t.Errorf("%s: the key is signed without the operator's word", name)
		}
		drafts, _ := reports.AgreedByFew([]string{c.named})
		if got := slices.ContainsFunc(drafts, isLatest); got != c.want {
			t.Errorf("%s: the key is signed: %v", name, got)
		}
	}
}
