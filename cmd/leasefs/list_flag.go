package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

type listValue interface {
	pflag.Value
	pflag.SliceValue
}

// singleLineList refuses a value with several lines, of which pflag would silently use the first.
type singleLineList struct{ listValue }

func (l singleLineList) Set(value string) error {
	if strings.ContainsAny(strings.TrimSpace(value), "\r\n") {
		return errors.New("the list has several lines; separate its items with commas")
	}
	return l.listValue.Set(value)
}

// requireSingleLineLists applies singleLineList to the comma-separated flags of command and its descendants.
func requireSingleLineLists(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if list, isList := flag.Value.(listValue); isList && flag.Value.Type() == "stringSlice" {
				flag.Value = singleLineList{list}
			}
		})
	}
	for _, child := range command.Commands() {
		requireSingleLineLists(child)
	}
}
