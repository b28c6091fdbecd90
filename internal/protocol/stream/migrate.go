package stream

import (
	"bytes"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// DropVoidParts migrates a store of disk format 3. There a device's acknowledgement was void once one under a higher
// count of devices had followed it, since its number might have passed to another reader. Now every part counts.
func DropVoidParts(store kv.Store) {
	changed := map[string][]byte{}
	store.Scan(kv.Key(kv.Entries), kv.Beyond(kv.Key(kv.Entries)), func(key, value []byte) bool {
		var e Entry
		decode(bytes.Clone(value), &e)
		var valid []mail.Ack
		for i, part := range e.Parts {
			if !slices.ContainsFunc(e.Parts[i+1:], func(later mail.Ack) bool { return later.Device.Of > part.Device.Of }) {
				valid = append(valid, part)
			}
		}
		if len(valid) < len(e.Parts) {
			e.Parts = valid
			changed[string(key)] = wire.Encode(&e)
		}
		return true
	})
	for key, value := range changed {
		store.Put([]byte(key), value)
	}
}
