#!/bin/busybox sh
# The init process of the virtual machine in which the reservation tests run.
set -e
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /tmp
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
mount -t tmpfs tmpfs /tmp
for module in $(cat /module-order); do
	# A module that is optimized for an absent CPU feature does not load.
	insmod "/modules/$module" $(case $module in nvme-core.*) echo multipath=N ;; esac) || true
done
mount -t configfs configfs /sys/kernel/config
ip link set lo up
PATH=/bin LD_LIBRARY_PATH=/lib64 /fence.test -test.v -test.run '^TestGuest' -test.timeout 7m -guest-target "$GUEST_TARGET" && echo 'guest tests passed'
poweroff -f
