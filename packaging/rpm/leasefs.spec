# packaging/build defines package_version, and passes the files in its build root.
Name: leasefs
Version: %{package_version}
Release: 1
Summary: Cluster file system on one shared disk
License: Apache-2.0
Requires: fuse3
AutoReqProv: no

# rpm 4.16 reads this payload. The program is complete, so nothing is stripped or linked.
%define _binary_payload w6.gzdio
%define _build_id_links none
%define __os_install_post %{nil}

%description
File data lives on a disk that all machines share. Metadata and locks live in a
Raft key store: the bundled one, or etcd.

%posttrans -f posttrans

%files -f files
%defattr(-, root, root)
%dir /etc/leasefs
%doc /usr/share/doc/leasefs
