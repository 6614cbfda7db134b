// Package admin tests the administrator's commands on real processes and mounts.
package admin
