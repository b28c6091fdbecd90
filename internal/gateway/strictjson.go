package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// escapes matches an escaped backslash, a surrogate pair, or else half of a pair, which is its group.
var escapes = regexp.MustCompile(`\\(?:\\|u(?i:d[89ab]..)\\u(?i:d[c-f]..)|(u(?i:d[89a-f]..)))`)

// decodeStrictly reads the next object. It refuses what package json would drop or change without a word.
func decodeStrictly(from *json.Decoder, value any) error {
	var object json.RawMessage
	if err := from.Decode(&object); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(object))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if err := checkSurrogates(object); err != nil {
		return err
	}
	return checkFieldsDiffer(object)
}

func checkSurrogates(text []byte) error {
	for at := escapes.FindSubmatchIndex(text); at != nil; at = escapes.FindSubmatchIndex(text) {
		if at[2] >= 0 {
			return fmt.Errorf("%s is half of a character", text[at[0]:at[1]])
		}
		text = text[at[1]:]
	}
	return nil
}

// checkFieldsDiffer takes an object that is well formed.
func checkFieldsDiffer(object []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	_, err := decoder.Token()
	for names := []string(nil); err == nil && decoder.More(); err = decoder.Decode(new(json.RawMessage)) {
		token, _ := decoder.Token()
		name := fmt.Sprint(token)
		if slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) }) {
			return fmt.Errorf("the field %s is given more than once", name)
		}
		names = append(names, name)
	}
	return err
}
