// Package cli holds black-box tests of the command line: its contract, configuration, bad input, TLS,
// monitoring and packages.
package cli
