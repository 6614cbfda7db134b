package nbd

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/fence"
)

const maximumReplyLength = 4096

// RunAgent performs the request in input, which follows the ClusterLabs convention and has the options
// action, plug, server (host:port of each stripe, separated by commas) and certificate_file. Without an error it
// returns the agent's exit code. A node is off only if every server says so. With fence.AgentOptionNBDServers,
// it fails before any switch unless those servers are among them, and "on" switches only those. The caller has their
// exports, whereas a paused and fenced process of another volume may have that of any other server.
func RunAgent(ctx context.Context, input io.Reader) (int, error) {
	options, err := parseOptions(input)
	if err != nil {
		return 0, err
	}
	tlsConfig, err := certificates.LoadMutualTLS(options["certificate_file"])
	if err != nil {
		return 0, err
	}
	var clients []*controlClient
	for server := range strings.SplitSeq(options["server"], ",") {
		clients = append(clients, &controlClient{nodeURL: "https://" + server + "/nodes/" + url.PathEscape(options["plug"]), tlsConfig: tlsConfig})
	}
	stripeServerIDs := strings.Fields(options[fence.AgentOptionNBDServers])
	if err := checkCoverage(ctx, clients, stripeServerIDs); err != nil {
		return 0, err
	} else if options["action"] == "on" && len(stripeServerIDs) > 0 {
		clients = slices.DeleteFunc(clients, func(client *controlClient) bool { return !slices.Contains(stripeServerIDs, client.serverID) })
	}
	var group errgroup.Group
	var isWritable atomic.Bool
	for _, client := range clients {
		group.Go(func() error {
			state, err := client.runAction(ctx, options["action"])
			if state.Writable {
				isWritable.Store(true)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || options["action"] != "status" || isWritable.Load() {
		return 0, err
	}
	return fence.AgentExitCodeOff, nil
}

// checkCoverage returns nil if clients reach the server of each stripe.
func checkCoverage(ctx context.Context, clients []*controlClient, stripeServerIDs []string) error {
	if len(stripeServerIDs) == 0 {
		return nil
	}
	isListed := map[string]bool{}
	for _, client := range clients {
		if _, err := client.runAction(ctx, "status"); err != nil {
			return err
		}
		isListed[client.serverID] = true
	}
	for index, serverID := range stripeServerIDs {
		if !isListed[serverID] {
			return fmt.Errorf("the option server omits the server of stripe %d of --disk, so a fence would not stop this node's writes there", index)
		}
	}
	return nil
}

func (c *controlClient) runAction(ctx context.Context, action string) (exportState, error) {
	switch action {
	case "off":
		return c.sendRequest(ctx, http.MethodPost, "/off")
	case "on":
		state, err := c.sendRequest(ctx, http.MethodGet, "")
		if err != nil {
			return state, err
		}
		return c.sendRequest(ctx, http.MethodPost, fmt.Sprintf("/on/%d", state.Generation))
	case "status":
		return c.sendRequest(ctx, http.MethodGet, "")
	default:
		return exportState{}, fmt.Errorf("unknown action %q: expected on, off or status", action)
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
	for _, name := range []string{"action", "plug", "server", "certificate_file"} {
		if options[name] == "" {
			return nil, fmt.Errorf("the agent option %q is missing", name)
		}
	}
	return options, nil
}

type controlClient struct {
	nodeURL   string
	tlsConfig *tls.Config
	// serverID is that of the latest reply.
	serverID string
}

func (c *controlClient) sendRequest(ctx context.Context, method, suffix string) (exportState, error) {
	var state exportState
	request, err := http.NewRequestWithContext(ctx, method, c.nodeURL+suffix, nil)
	if err != nil {
		return state, err
	}
	// This Transport ignores HTTPS_PROXY.
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: c.tlsConfig}).RoundTrip(request)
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
	c.serverID = response.Header.Get(serverIDHeader)
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	return state, decoder.Decode(&state)
}
