package sim

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A user runs the client as it is shipped: with listed devices, files, rules and stamps. Users are judged only by what
// their programs are told. The files named users_ have a session, which is a driver as package client is.

// users are all those of a run. They have dice of their own.
type users struct {
	w         *World
	dice      dice
	all       []*user
	letters   []*userLetter
	started   func(*session) // is told of each, unless nil
	settling  bool           // the faults are over
	arrived   time.Duration  // when a session was last given a message
	slowLines float64        // the share of devices that have one
	// disasters counts the times that a whole section was put back. Less is owed for what was written before the last.
	disasters int
	ruined    time.Duration // when the last of those ended, or never while one lasts
}

// user is an identity.
type user struct {
	*users
	name    string
	secret  *quorum.Secret
	address address.Address
	devices []*userDevice // lost ones too
	inbound []*userLetter
	// dropped says, by sender, up to when a discard or a block may have taken that one's letters.
	dropped  map[*user]time.Duration
	blocked  map[*user]bool // whether a rule may stand
	ruling   bool           // a change of a rule has begun, and has not been seen to end
	allowed  map[*user]bool
	ruled    time.Duration // when the last change of a rule ended
	numbered int           // so many first devices are given numbers
	// unsettled says that a session has ended before its device had a place. That may leave the device's own rule behind.
	unsettled bool
	edited    bool // the list of devices has been changed by hand
}

// listing is what a user knows of a device's place on the list.
type listing uint8

const (
	unlisted listing = iota
	listed
	removing // or may be
	removed
)

// userDevice is one directory of a user's, through all its sessions and backups.
type userDevice struct {
	*user
	name          string
	rule          mail.DeviceRule
	holds         bool // its messages wait for a Release, as a gateway's do
	downlink      int  // as in client
	store, backup *clientStore
	session       *session
	restored      bool // it has been put back to a backup
	lost          bool
	listing       listing
	since         time.Duration        // when it was listed
	adding        int                  // additions of it that have begun, and have not been seen to end
	added         bool                 // by hand
	acked         map[*userLetter]bool // by any of its sessions
	last          map[*user]*userLetter
}

// userLetter is a text or a file.
type userLetter struct {
	id       int
	from     *userDevice
	to       *user
	envelope *mail.Envelope // nil for a text
	size     int
	follows  *userLetter // which must be read before it, unless nil
	written  time.Duration
	hash     quorum.Hash // under which it was first read

	number uint64 // of its last part, as Stream.Count counts

	saved, released, receipt bool
	shown                    bool  // to a node
	given                    error // why its sender gave it up
}

func (l *userLetter) String() string {
	return fmt.Sprintf("letter %d of %d bytes from %s to %s", l.id, l.size, l.from.name, l.to.name)
}

func (l *userLetter) parts() int {
	if l.envelope == nil {
		return 1
	}
	return l.envelope.Parts()
}

// content differs for each letter and each part.
func (l *userLetter) content() []byte {
	content := make([]byte, l.size)
	for at := 0; at+8 <= l.size; at += 1000 {
		binary.BigEndian.PutUint64(content[at:], uint64(l.id)<<32|uint64(at))
	}
	return content
}

func (l *userLetter) plaintext(index int) []byte {
	if l.envelope == nil {
		return l.content()
	}
	offset, size := l.envelope.Extent(index)
	return (&mail.Part{Envelope: *l.envelope, Index: index, Bytes: l.content()[offset:][:size]}).Plaintext()
}

// letterIn finds a message's letter by its salt.
func (us *users) letterIn(m *mail.Message) *userLetter { return us.letters[m.Salt] }

func (us *users) add() *user {
	u := &user{users: us, name: fmt.Sprintf("u%d", len(us.all)), secret: quorum.NewSecret(us.dice.seed())}
	u.address, u.dropped, u.blocked = mail.AddressOf(u.secret.Public()), map[*user]time.Duration{}, map[*user]bool{}
	u.allowed = map[*user]bool{}
	us.w.log.Info("sim: new user", "name", u.name, "address", u.address.Prefix(16))
	us.all = append(us.all, u)
	return u
}

func (u *user) addDevice() *userDevice {
	d := &userDevice{
		user: u, name: fmt.Sprintf("%s.%d", u.name, len(u.devices)+1), store: newClientStore(), backup: newClientStore(),
		holds: u.dice.chance(0.3), acked: map[*userLetter]bool{}, last: map[*user]*userLetter{},
	}
	key := u.dice.seed()
	key[0] |= 1 // or it could be a reserved place
	d.rule = mail.DeviceRule{Kind: mail.DeviceListed, Key: mail.DeviceKey(key[:]), Name: d.name}
	if len(u.devices) < u.numbered {
		d.rule.Number, d.rule.Of = uint8(len(u.devices)+1), uint8(u.numbered)
	}
	if u.dice.chance(u.slowLines) {
		d.downlink = 256_000 / 8
	}
	u.devices = append(u.devices, d)
	d.start()
	return d
}

func (u *user) present() []*userDevice {
	return slices.DeleteFunc(slices.Clone(u.devices), func(d *userDevice) bool { return d.lost })
}

func (us *users) devices() (devices []*userDevice) {
	for _, u := range us.all {
		devices = append(devices, u.present()...)
	}
	return devices
}

// spared reports whether a letter was written after the last disaster.
func (l *userLetter) spared() bool { return l.to.disasters == 0 || l.written > l.to.ruined }

// owes reports whether a letter, once it has arrived, must be kept for a device.
func (d *userDevice) owes(l *userLetter) bool {
	until, dropped := d.dropped[l.from.user]
	if dropped && l.written <= until || d.blocked[l.from.user] {
		return false
	}
	return d.listing == listed && l.written > d.since && l.spared()
}

func (d *userDevice) noteListed() {
	if d.listing == unlisted {
		d.w.log.Info("sim: listed", "device", d.name)
		d.listing, d.since = listed, d.w.now
	}
}

// clientStore is a client's directory.
type clientStore struct {
	records map[string][]byte
	files   map[*userLetter]filePlace // that are being sent
	endings map[quorum.Hash][]byte
	acked   map[*userLetter]bool
	ledger  *kv.Memory
	// These two are what the records of a work queue should say.
	ended    map[*userLetter]bool
	attempts map[*userLetter]int
}

func newClientStore() *clientStore {
	return &clientStore{
		map[string][]byte{}, map[*userLetter]filePlace{}, map[quorum.Hash][]byte{}, map[*userLetter]bool{}, kv.NewMemory(),
		map[*userLetter]bool{}, map[*userLetter]int{},
	}
}

func (s *clientStore) clone() *clientStore {
	return &clientStore{
		maps.Clone(s.records), maps.Clone(s.files), maps.Clone(s.endings), maps.Clone(s.acked), s.ledger.Clone(),
		maps.Clone(s.ended), maps.Clone(s.attempts),
	}
}
