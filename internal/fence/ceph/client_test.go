package ceph

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk/rbd"
)

// installPrograms replaces ceph and rbd with a shell script. A child writes it, so that no fork inherits a writable descriptor.
func installPrograms(t *testing.T, script string) {
	directory := t.TempDir()
	require.NoError(t, exec.Command("sh", "-ec", `printf '#!/bin/sh\n%s\n' "$1" >"$0/ceph"; chmod +x "$0/ceph"; ln -s ceph "$0/rbd"`, directory, script).Run())
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
}

func TestKeyIsOnNoCommandLine(t *testing.T) {
	installPrograms(t, `echo "$* | $CEPH_ARGS"`)
	t.Setenv("CEPH_ARGS", "--cluster=other")
	client, err := NewClient(0, map[string]string{"id": "leasefs", "key": "AQBsecret=="}, time.Minute)
	require.NoError(t, err)
	output, err := client.runProgram(t.Context(), "rbd", "info")
	require.NoError(t, err)
	require.Equal(t, "--id=leasefs info | --cluster=other --key=AQBsecret==\n", string(output))
}

func TestOSDMapWithNonFiniteScoresIsRead(t *testing.T) {
	installPrograms(t, `printf %s '{"pools":[{"pool_name":"a\":inf,","pg_num":8,"read_balance":{"score_acting":inf,"a":-nan,"b":[-inf,nan]}}]}'`)
	client, err := NewClient(0, nil, time.Minute)
	require.NoError(t, err)
	osdMap, err := client.ReadOSDMap(t.Context())
	require.NoError(t, err)
	require.Equal(t, []Pool{{Name: `a":inf,`, GroupCount: 8}}, osdMap.Pools)
}

func TestRenamedPoolAndImageAreFoundByTheirIDs(t *testing.T) {
	installPrograms(t, `case "$*" in
"osd dump"*) echo '{"pools":[{"pool":1,"pool_name":"other"},{"pool":2,"pool_name":"new-pool"}]}' ;;
"info --pool new-pool --namespace  --image-id 1234"*) echo '{"id":"1234","name":"new-image"}' ;;
*) echo "$*" >&2; exit 2 ;;
esac`)
	client, err := NewClient(0, nil, time.Minute)
	require.NoError(t, err)
	client.names.Store(&imageNames{pool: "old-pool", image: "old-image"})
	layout, err := client.ReadLayout(t.Context(), rbd.Image{PoolID: "2", ID: "1234"})
	require.NoError(t, err)
	require.Equal(t, "new-pool", layout.DataPool)
	_, err = client.Map(t.Context())
	require.ErrorContains(t, err, "--pool new-pool --namespace  --image new-image")
}
