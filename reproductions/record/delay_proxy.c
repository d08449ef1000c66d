// A CONNECT proxy that delays each pair of hosts by the milliseconds in a shared table.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned short *delays;
struct chunk {
  struct chunk *next;
  long read_at;
  int size, offset;
  char data[];
};
static long get_time_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
static void *serve_tunnel(void *argument) {
  int fd[2] = {(int)(long)argument, -1}, size = 0, one = 1, port, index[2];
  char buffer[65536], host[64];
  struct sockaddr_in source, target = {AF_INET};
  socklen_t length = sizeof source;
  struct chunk *head[2] = {0}, *tail[2] = {0};
  long queued[2] = {0};
  int ended[2] = {0}, broken[2] = {0};
  getpeername(fd[0], (void *)&source, &length);
  buffer[0] = 0;
  while (!strstr(buffer, "\r\n\r\n")) {
    int n = read(fd[0], buffer + size, 1000 - size);
    if (n <= 0) goto end;
    buffer[size += n] = 0;
  }
  if (sscanf(buffer, "CONNECT %63[^:]:%d", host, &port) != 2 || strncmp(host, "127.11.0.", 9))
    goto end;
  inet_pton(AF_INET, host, &target.sin_addr);
  target.sin_port = htons(port);
  source.sin_port = 0;
  index[0] = ntohl(source.sin_addr.s_addr) & 255;
  index[1] = ntohl(target.sin_addr.s_addr) & 255;
  fd[1] = socket(AF_INET, SOCK_STREAM, 0);
  bind(fd[1], (void *)&source, sizeof source);
  int retries = 2;
  setsockopt(fd[1], IPPROTO_TCP, TCP_SYNCNT, &retries, sizeof retries);
  if (connect(fd[1], (void *)&target, sizeof target)) {
    write(fd[0], "HTTP/1.1 502 Bad Gateway\r\n\r\n", 28);
    goto end;
  }
  write(fd[0], "HTTP/1.1 200 OK\r\n\r\n", 19);
  for (int i = 0; i < 2; i++) {
    setsockopt(fd[i], IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    fcntl(fd[i], F_SETFL, O_NONBLOCK);
  }
  for (;;) {
    struct pollfd polls[2] = {{fd[0], 0}, {fd[1], 0}};
    long now = get_time_us(), wait_us = 1000000;
    for (int i = 0; i < 2; i++) {
      while (head[i]) {
        long delay = delays[index[i] * 256 + index[1 - i]],
             remaining = delay == 0xFFFF ? 20000 : head[i]->read_at + delay * 1000 - now;
        if (remaining > 0) {
          if (remaining > 20000) remaining = 20000;
          if (remaining < wait_us) wait_us = remaining;
          break;
        }
        struct chunk *c = head[i];
        if (!c->size) goto end;
        int n = broken[i] ? c->size - c->offset
                          : write(fd[1 - i], c->data + c->offset, c->size - c->offset);
        if (n < 0 && errno == EAGAIN) {
          polls[1 - i].events |= POLLOUT;
          break;
        }
        if (n < 0) {
          broken[i] = 1;
          continue;
        }
        if ((c->offset += n) == c->size) {
          queued[i] -= c->size;
          head[i] = c->next;
          free(c);
        }
      }
      if (!ended[i] && queued[i] < (4 << 20)) polls[i].events |= POLLIN;
    }
    for (int i = 0; i < 2; i++)
      if (!polls[i].events) polls[i].fd = -1;
    struct timespec timeout = {wait_us / 1000000, wait_us % 1000000 * 1000};
    ppoll(polls, 2, &timeout, 0);
    for (int i = 0; i < 2; i++)
      if ((polls[i].events & POLLIN) && (polls[i].revents & ~POLLOUT)) {
        int n = read(fd[i], buffer, sizeof buffer);
        if (n < 0 && errno == EAGAIN) continue;
        if (n <= 0) {
          n = 0;
          ended[i] = 1;
        }
        struct chunk *c = malloc(sizeof *c + n);
        *c = (struct chunk){0, get_time_us(), n, 0};
        memcpy(c->data, buffer, n);
        if (head[i])
          tail[i]->next = c;
        else
          head[i] = c;
        tail[i] = c;
        queued[i] += n;
      }
  }
end:
  for (int i = 0; i < 2; i++) {
    close(fd[i]);
    while (head[i]) {
      struct chunk *c = head[i];
      head[i] = c->next;
      free(c);
    }
  }
  return 0;
}
int main(int argc, char **argv) {
  signal(SIGPIPE, SIG_IGN);
  delays = mmap(0, 131072, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, htons(21999)};
  inet_pton(AF_INET, argv[2], &address.sin_addr);
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, 4096)) return 1;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 1 << 18);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  for (;;) {
    pthread_t thread;
    long fd = accept(listener, 0, 0);
    if (fd >= 0) pthread_create(&thread, &attributes, serve_tunnel, (void *)fd);
  }
}
