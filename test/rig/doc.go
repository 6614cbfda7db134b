// Package rig tests the script that runs a cluster on separate machines, with loopback addresses as the machines.
package rig
