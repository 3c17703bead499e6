/* Preloaded into a client, this counts its steps, and injects one fault after the step that FAULT_STEP names.
 *
 * A step is the arrival of a reply, or a call that makes a file durable or visible. FAULT is "kill" or "lost reply".
 * A lost reply breaks its connection, and only replies then count as steps.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_long steps_left;
static int kills;

__attribute__((constructor)) static void start(void) {
    steps_left = atol(getenv("FAULT_STEP"));
    kills = strcmp(getenv("FAULT"), "kill") == 0;
    unsetenv("LD_PRELOAD"); /* The client's planner commits nothing. */
}

static int is_faulty_step(void) {
    static const char note[] = "the fault was injected\n";
    if (atomic_fetch_sub(&steps_left, 1) != 1) return 0;
    syscall(SYS_write, STDERR_FILENO, note, sizeof note - 1);
    if (kills) raise(SIGKILL);
    return 1;
}

static int is_tcp(int socket) {
    struct sockaddr_storage address;
    socklen_t size = sizeof address;
    return getsockname(socket, (struct sockaddr *)&address, &size) == 0 && address.ss_family == AF_INET;
}

ssize_t recv(int socket, void *buffer, size_t size, int flags) {
    ssize_t count = syscall(SYS_recvfrom, socket, buffer, size, flags, NULL, NULL);
    if (count <= 0 || !is_tcp(socket) || !is_faulty_step()) return count;
    shutdown(socket, SHUT_RDWR);
    errno = ECONNRESET;
    return -1;
}

static int on_disk(long result) {
    if (kills && result == 0) is_faulty_step();
    return result;
}

int fsync(int file) { return on_disk(syscall(SYS_fsync, file)); }

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    return on_disk(syscall(SYS_linkat, from_folder, from, to_folder, to, flags));
}
