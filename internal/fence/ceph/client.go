// Package ceph runs the programs ceph and rbd for the fence of one image, and computes the placement groups of its objects.
package ceph

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/disk/rbd"
)

const (
	// blocklistLifetime replaces the default of an hour, after which a host that was paused could write again.
	blocklistLifetime = 20 * 365 * 24 * time.Hour
	timeLayout        = "2006-01-02T15:04:05.999999Z0700"
	errorOutputLimit  = 1024
)

// addressPattern excludes the nonce 0, which stands for all clients of a host.
var addressPattern = regexp.MustCompile(`^[0-9a-f.:\[\]]+:0/[1-9][0-9]*$`)

var stringOrNonFinitePattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?(?:inf|nan)`)

// Client is safe for concurrent use.
type Client struct {
	base    rbd.Mapping
	options []string
	// environment is that of the programs, or nil for this process's.
	environment []string
	timeout     time.Duration
	// names are those of the last ReadLayout, or of the base mapping.
	names atomic.Pointer[imageNames]
}

// imageNames has the names of an image. The pool and the image can be renamed while it is mapped.
type imageNames struct{ pool, namespace, image string }

// NewClient returns a client for the image of base. Each of options becomes --name=value, and timeout limits one call of a program.
func NewClient(base rbd.Mapping, options map[string]string, timeout time.Duration) (*Client, error) {
	c := &Client{base: base, timeout: timeout}
	pool, namespace, image := base.GetNames()
	c.names.Store(&imageNames{pool, namespace, image})
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if option := "--" + name + "=" + options[name]; name == "key" { // Every user can read a command line.
			c.environment = append(os.Environ(), "CEPH_ARGS="+os.Getenv("CEPH_ARGS")+" "+option)
		} else {
			c.options = append(c.options, option)
		}
	}
	for _, program := range []string{"ceph", "rbd"} {
		if _, err := exec.LookPath(program); err != nil {
			return nil, fmt.Errorf("the rbd fence needs the package ceph-common: %w", err)
		}
	}
	return c, nil
}

// CheckAddress returns an error unless address names exactly one client.
func CheckAddress(address string) error {
	if !addressPattern.MatchString(address) || strings.HasPrefix(address, "0.0.0.0:") || strings.HasPrefix(address, "[::]:") {
		return fmt.Errorf("invalid Ceph client address %q, expected IP:0/NONCE", address)
	}
	return nil
}

func (c *Client) runProgram(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.timeout, fmt.Errorf("timeout after %s", c.timeout))
	defer cancel()
	command := exec.CommandContext(ctx, program, slices.Concat(c.options, arguments)...)
	var errorOutput bytes.Buffer
	command.Env, command.Stderr, command.WaitDelay = c.environment, &errorOutput, time.Second
	output, err := command.Output()
	if err == nil {
		return output, nil
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	tail := bytes.TrimSpace(errorOutput.Bytes()[max(0, errorOutput.Len()-errorOutputLimit):])
	return nil, fmt.Errorf("%s %s: %w (output %q)", program, strings.Join(arguments, " "), err, tail)
}

// replaceNonFiniteNumbers makes JSON of the output of Ceph 18, in which the read balance score of any pool can be a bare inf.
func replaceNonFiniteNumbers(output []byte) []byte {
	return stringOrNonFinitePattern.ReplaceAllFunc(output, func(token []byte) []byte {
		if token[0] == '"' {
			return token
		}
		return []byte("null")
	})
}

func runQuery[Result OSDMap | Layout](ctx context.Context, c *Client, program string, arguments ...string) (result Result, err error) {
	output, err := c.runProgram(ctx, program, append(arguments, "--format=json")...)
	if err != nil {
		return result, err
	} else if err := json.Unmarshal(replaceNonFiniteNumbers(output), &result); err != nil {
		return result, fmt.Errorf("decode the output of %s %s: %w", program, strings.Join(arguments, " "), err)
	}
	return result, nil
}

// Map creates a derived mapping. It does not wait for udev. The caller must check the image, because its name can have changed since ReadLayout.
func (c *Client) Map(ctx context.Context, mapOptions ...string) (rbd.Mapping, error) {
	mapOptions = slices.Concat(mapOptions, []string{"noudev"}, c.base.ListDerivingOptions())
	names := c.names.Load()
	output, err := c.runProgram(ctx, "rbd", "device", "map", "--device-type", "krbd", "--options", strings.Join(mapOptions, ","),
		"--pool", names.pool, "--namespace", names.namespace, "--image", names.image)
	if err != nil {
		return 0, err
	}
	mapping, isFound := rbd.FindMapping(string(bytes.TrimSpace(output)))
	if !isFound {
		return 0, fmt.Errorf("rbd device map printed %q, which is no RBD device in this process's /dev", output)
	}
	return mapping, nil
}

// Blocklist returns once the monitors have committed the entry of address. An OSD can learn of it much later.
func (c *Client) Blocklist(ctx context.Context, address string) error {
	_, err := c.runProgram(ctx, "ceph", "osd", "blocklist", "add", address, fmt.Sprint(int64(blocklistLifetime.Seconds())))
	return err
}

// OSDMap is the output of "ceph osd dump".
type OSDMap struct {
	ClusterID string `json:"fsid"`
	// Modified and the values of Blocklist, which are times of expiry, are from the monitors' clocks.
	Modified  string            `json:"modified"`
	Blocklist map[string]string `json:"blocklist"`
	Pools     []Pool            `json:"pools"`
}

// ReadOSDMap returns the latest map.
func (c *Client) ReadOSDMap(ctx context.Context) (OSDMap, error) {
	return runQuery[OSDMap](ctx, c, "ceph", "osd", "dump")
}

// IsBlocklistedForGood reports whether the entry of address lasts for at least half of blocklistLifetime.
func (m OSDMap) IsBlocklistedForGood(address string) bool {
	now, nowErr := time.Parse(timeLayout, m.Modified)
	expiry, expiryErr := time.Parse(timeLayout, m.Blocklist[address])
	return nowErr == nil && expiryErr == nil && expiry.Sub(now) > blocklistLifetime/2
}

// ReadLayout returns the layout of the image with the IDs of image, and gives its current names to Map.
func (c *Client) ReadLayout(ctx context.Context, image rbd.Image) (Layout, error) {
	names := *c.names.Load()
	readInfo := func() (Layout, error) {
		return runQuery[Layout](ctx, c, "rbd", "info", "--pool", names.pool, "--namespace", names.namespace, "--image-id", image.ID)
	}
	layout, err := readInfo()
	if err != nil {
		osdMap, _ := c.ReadOSDMap(ctx) // Without it, err stands.
		index := slices.IndexFunc(osdMap.Pools, func(pool Pool) bool { return strconv.FormatInt(pool.ID, 10) == image.PoolID })
		if index >= 0 && osdMap.Pools[index].Name != names.pool {
			names.pool = osdMap.Pools[index].Name
			layout, err = readInfo()
		}
	}
	if err != nil {
		return layout, err
	}
	names.image = cmp.Or(layout.Name, names.image)
	c.names.Store(&names)
	layout.Namespace, layout.DataPool = names.namespace, cmp.Or(layout.DataPool, names.pool)
	return layout, nil
}
