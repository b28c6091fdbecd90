package main

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lanternet/lanternet/internal/daemon/node"
)

var (
	quantity = regexp.MustCompile(`^([\d.,]+)\s*([A-Za-z]*)$`)
	// grouped is a number that is 1,000 times as large in some countries as in others.
	grouped  = regexp.MustCompile(`,|^[1-9]\d{0,2}(\.\d{3})+$`)
	rateUnit = regexp.MustCompile(`^(.*?)(B|b|(?i:bits?)|)\s*(?:/\s*(\w+)|(ps))$`)

	periods = map[string]time.Duration{"s": time.Second, "h": time.Hour, "day": 24 * time.Hour, "month": 30 * 24 * time.Hour}
)

// parseSize reads a number of bytes with its unit. It refuses what could mean two things.
func parseSize(text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	notASize := fmt.Errorf("%q is not a size such as 500MB or 2GiB", text)
	parts := quantity.FindStringSubmatch(strings.TrimSpace(text))
	switch {
	case parts == nil:
		return 0, notASize
	case grouped.MatchString(parts[1]):
		return 0, fmt.Errorf("%q could mean decimals or thousands; write 2.5GB or 2500MB, with no comma", text)
	case parts[2] == "":
		return 0, fmt.Errorf("%q has no unit; add one, such as MB or GB", text)
	}
	size, err := humanize.ParseBytes(parts[1] + parts[2])
	if err != nil || size == 0 || size > math.MaxInt64 {
		return 0, notASize
	}
	return int64(size), nil
}

// parseRate reads bytes or bits in a period, as in 2MB/s, 100Mbit/s, 100Mbps or 500GB/month.
func parseRate(text string) (node.Rate, error) {
	if text == "" {
		return node.Rate{}, nil
	}
	notARate := fmt.Errorf("%q is not a size followed by /s, /h, /day or /month", text)
	parts := rateUnit.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return node.Rate{}, notARate
	}
	amount, unit, period := parts[1], parts[2], parts[3]
	if parts[4] == "ps" {
		period = "s"
		if unit == "b" {
			unit = "bit"
		}
	}
	if periods[period] == 0 {
		return node.Rate{}, notARate
	}
	if unit == "" || unit == "b" {
		return node.Rate{}, fmt.Errorf("%q could mean bits or bytes; write %sbit/%s or %[2]sB/%[3]s", text, amount, period)
	}
	size, err := parseSize(amount + "B")
	if err != nil {
		return node.Rate{}, err
	}
	if unit != "B" {
		size = (size-1)/8 + 1 // rounded up, since zero is no limit
	}
	return node.Rate{Bytes: size, Per: periods[period]}, nil
}

// checkNumbers makes the flags of a command and its subcommands refuse the numbers and times that would be misread.
func checkNumbers(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int":
			flag.Value = countValue{flag.Value}
		case "duration":
			flag.Value = timeValue{flag.Value}
			if flag.DefValue == "0s" {
				flag.DefValue = "0" // which the help leaves out
			} else if flag.Name == "timeout" {
				flag.Value, flag.Usage = timeoutValue{flag.Value}, flag.Usage+"; 0 is no limit"
			}
		}
	})
	for _, sub := range cmd.Commands() {
		checkNumbers(sub)
	}
}

// countValue is a whole number in base ten, and not negative. The flag library would read 010 as eight.
type countValue struct{ pflag.Value }

func (v countValue) Set(text string) error {
	n, err := strconv.Atoi(text)
	if err != nil || n < 0 {
		return errors.New("it must be a whole number from 0 up, in digits alone")
	}
	return v.Value.Set(strconv.Itoa(n))
}

// timeValue is a length of time that is not negative.
type timeValue struct{ pflag.Value }

func (v timeValue) Set(text string) error {
	if d, err := time.ParseDuration(text); err != nil || d < 0 {
		return errors.New("it must be a length of time in s, m (minutes) or h, such as 30s, 1.5h, or 168h for a week")
	}
	return v.Value.Set(text)
}

// noLimit is a timeout that never runs out, and that can be added to a time.
const noLimit = 100 * 365 * 24 * time.Hour

// timeoutValue is a timeValue for which zero means no limit.
type timeoutValue struct{ pflag.Value }

func (v timeoutValue) Set(text string) error {
	if d, err := time.ParseDuration(text); err == nil && d == 0 {
		text = noLimit.String()
	}
	return v.Value.Set(text)
}
