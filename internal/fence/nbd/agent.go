package nbd

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/leasefs/leasefs/internal/fence"
)

const maximumReplyLength = 4096

// RunAgent performs the request in input, which follows the ClusterLabs convention and has the options
// action, plug, server (host:port) and secret_file. Without an error it returns the agent's exit code.
func RunAgent(ctx context.Context, input io.Reader) (int, error) {
	options, err := parseOptions(input)
	if err != nil {
		return 0, err
	}
	authorization, err := readAuthorization(options["secret_file"])
	if err != nil {
		return 0, err
	}
	client := controlClient{
		nodeURL:       "http://" + options["server"] + "/nodes/" + url.PathEscape(options["plug"]),
		authorization: authorization,
	}
	switch action := options["action"]; action {
	case "off":
		_, err := client.sendRequest(ctx, http.MethodPost, "/off")
		return 0, err
	case "on":
		state, err := client.sendRequest(ctx, http.MethodGet, "")
		if err == nil {
			_, err = client.sendRequest(ctx, http.MethodPost, fmt.Sprintf("/on/%d", state.Generation))
		}
		return 0, err
	case "status":
		state, err := client.sendRequest(ctx, http.MethodGet, "")
		if err == nil && !state.Writable {
			return fence.AgentExitCodeOff, nil
		}
		return 0, err
	default:
		return 0, fmt.Errorf("unknown action %q: expected on, off or status", action)
	}
}

func parseOptions(input io.Reader) (map[string]string, error) {
	options := map[string]string{}
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		name, value, _ := strings.Cut(strings.TrimSpace(scanner.Text()), "=")
		options[name] = value
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read the agent's options: %w", err)
	}
	for _, name := range []string{"action", "plug", "server", "secret_file"} {
		if options[name] == "" {
			return nil, fmt.Errorf("the agent option %q is missing", name)
		}
	}
	return options, nil
}

type controlClient struct {
	nodeURL       string
	authorization string
}

func (c controlClient) sendRequest(ctx context.Context, method, suffix string) (exportState, error) {
	var state exportState
	request, err := http.NewRequestWithContext(ctx, method, c.nodeURL+suffix, nil)
	if err != nil {
		return state, err
	}
	request.Header.Set("Authorization", c.authorization)
	// The zero Transport ignores HTTP_PROXY, so the secret goes only to the server.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return state, fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maximumReplyLength))
	if err != nil {
		return state, fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	if response.StatusCode != http.StatusOK {
		return state, fmt.Errorf("%s %s: %s: %q", method, request.URL, response.Status, bytes.TrimSpace(body))
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	return state, decoder.Decode(&state)
}
