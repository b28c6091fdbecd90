package gateway

import (
	"strings"
	"testing"
)

// In another log an identity's keys would be free again.
func TestAnIdentityLeavesItsLogOnlyWhenTold(t *testing.T) {
	type place struct {
		host   *Gateway
		keyLog uint8
	}
	first, second := open(t, offline(t)), open(t, offline(t))
	raised := first.config
	raised.Client.Dir, raised.KeyLog = t.TempDir(), 2
	for name, c := range map[string]struct {
		from, to place
		cause    string
	}{
		"Stays":               {place{first, 0}, place{first, 0}, ""},
		"FollowsItsHost":      {place{first, 0}, place{open(t, raised), 0}, ""},
		"JoinsAHost":          {place{}, place{first, 0}, "add 1 to its line"},
		"JoinsWithItsLog":     {place{}, place{first, 1}, ""},
		"ChangesHosts":        {place{first, 0}, place{second, 0}, first.Identity().String()},
		"Leaves":              {place{first, 0}, place{}, "--key-log 2"},
		"LeavesForAnEmptyLog": {place{first, 0}, place{nil, 2}, ""},
	} {
		config := offline(t)
		config.host, config.KeyLog = c.from.host, c.from.keyLog
		open(t, config).Close()
		config.host, config.KeyLog = c.to.host, c.to.keyLog
		g, err := Open(config)
		if err == nil {
			g.Close()
		}
		if (err == nil) != (c.cause == "") || err != nil && !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
