package wire

import (
	"fmt"
	"strings"
)

// ParseEndpoint returns the host and port of an endpoint, which may have the scheme http or https.
func ParseEndpoint(endpoint string, hasTLS bool) (address string, err error) {
	address, needsTLS := strings.CutPrefix(endpoint, "https://")
	if needsTLS && !hasTLS {
		return "", fmt.Errorf("store endpoint %q needs TLS, but no certificates are configured", endpoint)
	}
	return strings.TrimPrefix(address, "http://"), nil
}
