package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
)

// namedToken is a line of the file of --others.
type namedToken struct {
	name, token string
	keyLog      uint8 // see gateway.Other
}

// parseOthers reads lines of a name, a token and perhaps the number of a log.
// No name or token may come twice, or be the gateway's own. No error shows a token.
func parseOthers(text string, own namedToken) (others []namedToken, err error) {
	if strings.Contains(text, "\x00") {
		return nil, errors.New("it is binary or UTF-16, and must be UTF-8 text")
	}
	names, tokens := map[string]bool{own.name: true}, map[string]bool{own.token: true}
	for i, line := range strings.Split(strings.TrimPrefix(text, "\uFEFF"), "\n") {
		fields := strings.Fields(line)
		var keyLog uint64
		if len(fields) == 3 {
			if number, err := strconv.ParseUint(fields[2], 10, 8); err == nil && number > 0 {
				fields, keyLog = fields[:2], number
			}
		}
		switch {
		case len(fields) == 0 || strings.HasPrefix(fields[0], "#"):
			continue
		case len(fields) != 2 || !validName(fields[0]):
			return nil, fmt.Errorf("line %d is not a name and a token", i+1)
		case len(fields[1]) < minToken:
			return nil, fmt.Errorf("the token in line %d has fewer than %d characters", i+1, minToken)
		case names[fields[0]] || tokens[fields[1]]:
			return nil, fmt.Errorf("line %d has a name or a token that is already in use", i+1)
		}
		names[fields[0]], tokens[fields[1]] = true, true
		others = append(others, namedToken{fields[0], fields[1], uint8(keyLog)})
	}
	if len(others) == 0 {
		return nil, errors.New("it names no identity")
	}
	return others, nil
}

// configureOthers adds the identities of --others to the config of the gateway's own.
func (g *gatewayRun) configureOthers(config *gateway.Config, name string) error {
	if config.Token == "" {
		return fail(exitUsage, errors.New("with --others the gateway's own identity needs a token too"), "give --token-file")
	}
	file, err := os.ReadFile(g.othersFile)
	var others []namedToken
	if err == nil {
		others, err = parseOthers(string(file), namedToken{name: name, token: config.Token})
	}
	if err != nil {
		return fail(exitUsage, fmt.Errorf("--others: %w", err), "give each identity a line with its name and a token")
	}
	names := map[client.Identity]string{config.Client.Identity(): name}
	for _, o := range others {
		own, err := g.clientConfig(o.name, "gateway", client.Config{Network: config.Client.Network})
		if err != nil {
			return err
		}
		identity := own.Identity()
		if first, taken := names[identity]; taken {
			return fail(exitUsage, fmt.Errorf("--others: %s and %s are one identity", first, o.name), "list it only once")
		}
		names[identity] = o.name
		own.DeviceName = config.Client.DeviceName
		config.Others = append(config.Others, gateway.Other{Token: o.token, KeyLog: o.keyLog, Client: own})
	}
	config.Client.Transport = client.NewTransport()
	return nil
}
