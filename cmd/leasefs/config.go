package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cast"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/spf13/viper"
	"go.yaml.in/yaml/v3"
)

const (
	configFlagName    = "config"
	defaultConfigPath = "/etc/leasefs/leasefs.yaml"
)

// commandLineOnlyFlags are never read from the environment or the configuration file, where a forgotten
// setting could destroy data.
var commandLineOnlyFlags = []string{
	"force", "assume-fenced", "repair", "accept-data-loss", "trust-data", "fence-skip-reset", "user", "group", "bytes", "inodes", "help", "version", configFlagName,
	ownerFlagName, endOfInputFlagName,
}

// volumeAddressFlags name a volume explicitly; --dir is the alternative. Whichever of the two is on the
// command line hides the other in the environment and the configuration file.
var volumeAddressFlags = []string{"endpoints", "disk", "volume", "mounts", "tls-ca", "tls-cert", "tls-key"}

// applyConfiguration sets each flag that is absent from the command line from the environment or, failing
// that, from the configuration file.
func applyConfiguration(command *cobra.Command) error {
	settings := viper.New()
	settings.SetEnvPrefix("leasefs")
	settings.SetEnvKeyReplacer(strings.NewReplacer("-", "_"))
	settings.AutomaticEnv()
	if err := readConfigFile(settings, command); err != nil {
		return err
	}

	flags := command.Flags()
	ignoredFlags := slices.Clone(commandLineOnlyFlags)
	if flags.Changed(dirFlagName) {
		ignoredFlags = append(ignoredFlags, volumeAddressFlags...)
	} else if slices.ContainsFunc(volumeAddressFlags, flags.Changed) {
		ignoredFlags = append(ignoredFlags, dirFlagName)
	}
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed || slices.Contains(ignoredFlags, flag.Name) || !settings.IsSet(flag.Name) {
			return
		}
		if err := setFlag(flags, flag, settings.Get(flag.Name)); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", describeSource(settings, flag.Name), err))
		}
	})
	return errors.Join(failures...)
}

// readConfigFile loads the configuration file and rejects keys that no command accepts. The default file is
// optional, and describes the machine's own volume, so it does not apply to a local cluster.
func readConfigFile(settings *viper.Viper, command *cobra.Command) error {
	flags := command.Flags()
	if err := settings.BindPFlag(configFlagName, flags.Lookup(configFlagName)); err != nil {
		return err
	}
	path := settings.GetString(configFlagName)
	isDefault := !settings.IsSet(configFlagName)
	if path == "" || isDefault && (flags.Changed(dirFlagName) || settings.IsSet(dirFlagName)) {
		return nil
	}
	settings.SetConfigFile(path)
	settings.SetConfigType("yaml")
	content, err := os.ReadFile(path)
	if err == nil {
		err = settings.ReadConfig(bytes.NewReader(content))
	}
	if err == nil {
		err = checkSingleDocument(content)
	}
	if err != nil {
		if isDefault && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return fmt.Errorf("configuration file %q: %w", path, err)
	}

	knownKeys := map[string]bool{}
	collectFlagNames(command.Root(), knownKeys)
	var failures []error
	for _, key := range slices.Sorted(slices.Values(settings.AllKeys())) {
		switch {
		case key == configFlagName && !settings.InConfig(key):
		case slices.Contains(commandLineOnlyFlags, key):
			failures = append(failures, fmt.Errorf("configuration file %q: key %q is accepted only on the command line", path, key))
		case !knownKeys[key]:
			failures = append(failures, fmt.Errorf("configuration file %q: unknown key %q", path, key))
		case !settings.IsSet(key):
			failures = append(failures, fmt.Errorf("configuration file %q: key %q has no value", path, key))
		}
	}
	return errors.Join(failures...)
}

// checkSingleDocument rejects settings after the first YAML document, which viper ignores.
func checkSingleDocument(content []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for index := 0; ; index++ {
		var document map[string]yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if index > 0 && len(document) > 0 {
			return errors.New("it has settings in a second YAML document: remove the line '---' before them")
		}
	}
}

func collectFlagNames(command *cobra.Command, names map[string]bool) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) { names[flag.Name] = true })
	for _, child := range command.Commands() {
		collectFlagNames(child, names)
	}
}

// booleanWords are the booleans of YAML 1.1 that YAML 1.2 reads as text.
var booleanWords = map[string]string{"yes": "true", "on": "true", "no": "false", "off": "false"}

var spaceWithoutCommaPattern = regexp.MustCompile(`[^,\s]\s+[^,\s]`)

// setFlag parses a scalar or a list of scalars as the command line would. A list repeats the flag.
func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, value any) error {
	elements, isList := value.([]any)
	if !isList {
		elements = []any{value}
	} else if _, ok := flag.Value.(pflag.SliceValue); !ok {
		return errors.New("found a list, expected a single value")
	}
	for _, element := range elements {
		// YAML reads 007 as 7 and 1.10 as 1.1, which would be another name.
		if _, isText := element.(string); !isText && strings.HasPrefix(flag.Value.Type(), "string") {
			return fmt.Errorf("expected text, but YAML reads the value as %v: put it in quotes", element)
		}
		text, err := cast.ToStringE(element)
		if err != nil {
			return err
		}
		// pflag reads only the first line of a list, and YAML joins folded lines and an item that is indented too far with spaces.
		if items := strings.TrimSpace(text); flag.Value.Type() == "stringSlice" &&
			(strings.Contains(items, "\n") || flag.Name == "endpoints" && spaceWithoutCommaPattern.MatchString(items)) {
			return fmt.Errorf("found %q, expected items that commas separate on one line, or a YAML list with equal indentation", text)
		}
		if word, isKnown := booleanWords[strings.ToLower(text)]; isKnown && flag.Value.Type() == "bool" {
			text = word
		}
		if err := flags.Set(flag.Name, text); err != nil && flag.Value.Type() == "bool" {
			return fmt.Errorf("found %q, expected true or false", text)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func describeSource(settings *viper.Viper, flagName string) string {
	variable := "LEASEFS_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
	if os.Getenv(variable) != "" {
		return "environment variable " + variable
	}
	return fmt.Sprintf("configuration file %q: key %q", settings.ConfigFileUsed(), flagName)
}
