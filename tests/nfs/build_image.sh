#!/usr/bin/env bash
# Usage: build_image.sh DIRECTORY
# Writes the guest's `kernel` and `initramfs` into DIRECTORY. Debian's kernel and NFS tools are unpacked, and not installed.
set -euo pipefail
PATH=$PATH:/usr/sbin

image_directory=${1:?usage: build_image.sh DIRECTORY}
modules=(virtio_pci brd 9pnet_virtio 9p crc32c_generic ext4 veth bridge sch_netem sch_prio cls_u32 nfsd nfsv3 nfsv4)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
mkdir -p root/boot "$image_directory"

kernel_package=$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image/ {print $2}')
apt-get -qq download "$kernel_package" busybox-static nfs-kernel-server nfs-common rpcbind \
  libnfsidmap1 libwrap0 libtirpc3 libtirpc-common libnsl2 libevent-core-2.1-7 libsqlite3-0
dpkg-deb -x linux-image-*.deb kernel
dpkg-deb -x busybox-static_*.deb busybox
for package in nfs-*.deb rpcbind_*.deb lib*.deb; do
  dpkg-deb -x "$package" root/opt
done
release=$(ls kernel/lib/modules)
depmod -b kernel "$release"
modprobe -d kernel -S "$release" -C /dev/null --show-depends -a "${modules[@]}" |
  awk '$1 == "insmod" && !seen[$2]++ {printf "%03d %s\n", NR, $2}' |
  while read -r index module; do
    xz -dcf "$module" >"root/boot/$index-$(basename "$module" .xz)"
  done
cp busybox/bin/busybox root/boot
cat >root/init <<'INIT'
#!/boot/busybox sh
for module in /boot/*.ko; do
  case $module in
    *-brd.ko) /boot/busybox insmod "$module" rd_nr=1 rd_size=786432 ;;
    *) /boot/busybox insmod "$module" ;;
  esac
done
for name in usr guest programs output; do
  /boot/busybox mkdir -p "/$name"
  [ "$name" = output ] && options=cache=none || options=ro,cache=loose
  /boot/busybox mount -t 9p -o "trans=virtio,msize=512000,$options" "$name" "/$name"
done
for name in bin sbin lib lib64; do /boot/busybox ln -s "usr/$name" "/$name"; done
exec /bin/bash /guest/init.sh
INIT
chmod +x root/init
cp kernel/boot/vmlinuz-* "$image_directory/kernel"
(cd root && find . | cpio --quiet -o -H newc -R 0:0) >"$image_directory/initramfs.partial"
mv "$image_directory/initramfs.partial" "$image_directory/initramfs"
