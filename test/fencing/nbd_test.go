// Package fencing tests the fence commands and the NBD fence agent on real processes.
package fencing

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// nbdServer is "leasefs fence nbd-server" with the nodes a and b.
type nbdServer struct {
	diskPath, certificatePath, agentPath string
	controlAddress                       string
	exportAddresses                      map[string]string
	process                              *harness.Process
}

func createDisk(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, disk.CreateFile(path, 256<<20, false))
	return path
}

// issueCertificate returns a certificate of a new authority for the loopback addresses that the tests use.
func issueCertificate(t *testing.T) string {
	directory := t.TempDir()
	host, _, err := net.SplitHostPort(harness.AllocateAddress(t))
	require.NoError(t, err)
	require.NoError(t, certificates.Issue(directory, certificates.Request{Hosts: []string{"host", host}, Validity: time.Hour}))
	return filepath.Join(directory, "host.crt")
}

func startNBDServer(t *testing.T, environment ...string) nbdServer {
	for _, program := range []string{"nbdkit", "nbdfuse"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	binaryDirectory := t.TempDir()
	require.NoError(t, os.Symlink(harness.GetBinary(t), filepath.Join(binaryDirectory, "leasefs")))
	t.Setenv("PATH", binaryDirectory+":"+os.Getenv("PATH"))
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	server := nbdServer{
		diskPath:        createDisk(t),
		certificatePath: issueCertificate(t),
		agentPath:       filepath.Join(harness.GetModuleRoot(t), "packaging/fence-agents/fence_leasefs_nbd"),
		controlAddress:  harness.AllocateAddress(t),
		exportAddresses: map[string]string{"a": harness.AllocateAddress(t), "b": harness.AllocateAddress(t)},
	}
	server.process = harness.StartProcess(t, environment, "fence", "nbd-server", "--disk", server.diskPath, "--certificate-file", server.certificatePath,
		"--control-listen", server.controlAddress, "--export", "a="+server.exportAddresses["a"], "--export", "b="+server.exportAddresses["b"])
	t.Cleanup(server.process.Terminate)
	harness.WaitUntil(t, "the control port accepts connections", func() bool {
		connection, err := net.Dial("tcp", server.controlAddress)
		return err == nil && connection.Close() == nil
	})
	return server
}

// connect returns the path of the disk as nodeName sees it.
func (s nbdServer) connect(t *testing.T, nodeName string) string {
	path := filepath.Join(harness.CreateDirectory(t), "disk")
	directory := t.TempDir() // libnbd has fixed file names.
	for name, target := range map[string]string{"ca-cert.pem": "ca.crt", "client-cert.pem": "host.crt", "client-key.pem": "host.key"} {
		require.NoError(t, os.Symlink(filepath.Join(filepath.Dir(s.certificatePath), target), filepath.Join(directory, name)))
	}
	// nbdfuse 1.14 cannot load a certificate, so nbdkit's client is in between.
	command := exec.Command("nbdfuse", path, "--command", "nbdkit", "--single", "--exit-with-parent", "nbd",
		"uri=nbds://"+s.exportAddresses[nodeName], "tls=require", "tls-certificates="+directory)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	harness.WaitUntil(t, "nbdfuse has mounted", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
	return path
}

func (s nbdServer) getFlags(nodeName, diskPath string) []string {
	return []string{
		"--disk", diskPath, "--node-name", nodeName, "--fence-agent", s.agentPath,
		"--fence-option", "server=" + s.controlAddress, "--fence-option", "certificate_file=" + s.certificatePath,
	}
}

func openDisk(t *testing.T, path string) *disk.Device {
	device, err := disk.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = device.Close() })
	return device
}

func (s nbdServer) createMethod(t *testing.T, nodeName string, device *disk.Device) fence.Method {
	method, err := fence.New(fence.Config{
		NodeName:     nodeName,
		Agent:        s.agentPath,
		AgentOptions: map[string]string{"server": s.controlAddress, "certificate_file": s.certificatePath},
	}, device, uuid.Nil)
	require.NoError(t, err)
	return method
}

func attachWriter(t *testing.T, method fence.Method) fence.Writer {
	writer, err := method.Attach(t.Context(), 1)
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	return writer
}

func TestNBDFenceAndRejoinUnderLoad(t *testing.T) {
	server := startNBDServer(t)
	victimDisk, fencerDisk := openDisk(t, server.connect(t, "a")), openDisk(t, server.connect(t, "b"))
	victim, fencer := server.createMethod(t, "a", victimDisk), server.createMethod(t, "b", fencerDisk)
	bystander := attachWriter(t, fencer)
	const length = 1 << 20
	readRegion := func() []byte {
		data := disk.AllocateAligned(length)
		require.NoError(t, fencerDisk.ReadAt(data, 0))
		return data
	}
	require.ErrorIs(t, victimDisk.WriteAt(disk.AllocateAligned(length), 0), syscall.EPERM, "a node starts switched off")

	sequence := uint64(0)
	for range 10 {
		writer := attachWriter(t, victim)
		writeNext := func() error {
			sequence++
			return writer.Write(0, [][]byte{bytes.Repeat(binary.BigEndian.AppendUint64(nil, sequence), length/8)})
		}
		require.NoError(t, writeNext())
		require.Equal(t, sequence, binary.BigEndian.Uint64(readRegion()))
		var load errgroup.Group
		load.Go(func() (err error) {
			for err == nil {
				err = writeNext()
			}
			return err
		})
		require.NoError(t, fencer.Fence(t.Context(), writer.Identity()))
		atFence := readRegion()
		require.ErrorIs(t, load.Wait(), fence.ErrFenced)
		require.ErrorIs(t, writeNext(), fence.ErrFenced)
		require.True(t, bytes.Equal(atFence, readRegion()), "a write landed after the fence")
		require.NoError(t, bystander.Write(length, [][]byte{{1}}))
		require.NoError(t, writer.Close())
	}
}

func TestNBDFenceDrainsRunningWrite(t *testing.T) {
	hookDirectory := t.TempDir()
	server := startNBDServer(t, "LEASEFS_HOOK_DIR="+hookDirectory)
	writer := attachWriter(t, server.createMethod(t, "a", openDisk(t, server.connect(t, "a"))))
	hookPath := filepath.Join(hookDirectory, "all", string(hook.BeforeExportWrite))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o700))
	testfs.WriteFile(t, hookPath, "block")
	isHookRead, err := harness.WaitForHooks(hookDirectory, &server.process.Process, time.Minute)
	require.NoError(t, err)
	require.True(t, isHookRead)

	var write errgroup.Group
	write.Go(func() error { return writer.Write(0, [][]byte{[]byte("slow")}) })
	harness.WaitUntil(t, "the write is admitted", func() bool {
		_, err := os.Stat(fmt.Sprintf("%s/%d.%s.reached", hookDirectory, server.process.PID, hook.BeforeExportWrite))
		return err == nil
	})
	write.Go(func() error {
		time.Sleep(2 * time.Second)
		return os.Remove(hookPath)
	})
	serverDisk := openDisk(t, server.diskPath)
	require.NoError(t, server.createMethod(t, "b", serverDisk).Fence(t.Context(), writer.Identity()))
	block := disk.AllocateAligned(disk.BlockSize)
	require.NoError(t, serverDisk.ReadAt(block, 0))
	require.True(t, bytes.HasPrefix(block, []byte("slow")), "Fence returned before the write had ended")
	require.NoError(t, write.Wait())
}

func TestNBDConnectionReplacesItsPredecessor(t *testing.T) {
	server := startNBDServer(t)
	oldDisk := openDisk(t, server.connect(t, "a"))
	old := attachWriter(t, server.createMethod(t, "a", oldDisk))
	require.NoError(t, old.Write(0, [][]byte{{1}}))
	require.NoError(t, server.createMethod(t, "b", openDisk(t, server.diskPath)).Fence(t.Context(), old.Identity()))
	// oldDisk stays open without a claim on this host, like the disk of a paused process on another one.
	require.NoError(t, old.Close())
	successor := attachWriter(t, server.createMethod(t, "a", openDisk(t, server.connect(t, "a"))))
	require.Error(t, oldDisk.WriteAt(disk.AllocateAligned(disk.BlockSize), 0))
	require.NoError(t, successor.Write(0, [][]byte{{3}}))
}

func TestNBDRefusals(t *testing.T) {
	server := startNBDServer(t)
	diskPath := server.connect(t, "a")
	harness.Run(t, "fence", "check", "--disk", diskPath).RequireFailure(t, "use a fence agent")
	harness.Run(t, append([]string{"fence", "check"}, server.getFlags("c", diskPath)...)...).RequireFailure(t, "no export for this node")
	harness.Run(t, "fence", "nbd-server", "--disk", server.diskPath, "--certificate-file", server.certificatePath,
		"--control-listen", "127.0.0.1:0", "--export", "a=127.0.0.1:0").RequireFailure(t, "another NBD server")

	server.certificatePath = issueCertificate(t)
	harness.Run(t, append([]string{"fence", "check"}, server.getFlags("a", diskPath)...)...).RequireFailure(t, "unknown authority")
}

// startCheck returns a running "leasefs fence check" and the token that it printed.
func startCheck(t *testing.T, flags []string) (*harness.Process, string) {
	process := harness.StartProcess(t, nil, append([]string{"fence", "check"}, flags...)...)
	var match []string
	harness.WaitUntil(t, "the check has printed its token", func() bool {
		match = regexp.MustCompile(`--victim (\S+)\n`).FindStringSubmatch(process.ReadLog())
		return match != nil
	})
	return process, match[1]
}

func TestCheckFromTwoNodes(t *testing.T) {
	server := startNBDServer(t)
	fencerCommand := append([]string{"fence", "check"}, server.getFlags("b", server.connect(t, "b"))...)

	process, token := startCheck(t, server.getFlags("a", server.connect(t, "a")))
	harness.Run(t, append(fencerCommand, "--victim", token)...).RequireSuccess(t)
	process.WaitForExit()
	require.Contains(t, process.ReadLog(), "The agent fence works")

	// This victim bypasses the NBD server, so the agent reports success and stops nothing.
	process, token = startCheck(t, append(server.getFlags("a", server.diskPath), "--wait", "5s"))
	harness.Run(t, append(fencerCommand, "--victim", token)...).RequireSuccess(t)
	process.WaitForExit()
	require.Contains(t, process.ReadLog(), "the disk still accepts writes")
}

// getDiskURL returns the path of the disk for the built-in client of nodeName.
func (s nbdServer) getDiskURL(nodeName string) string {
	return "nbd://" + s.exportAddresses[nodeName] + "?certificate_file=" + s.certificatePath
}
