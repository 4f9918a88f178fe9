# The size of a TCP segment

## Problem

At full scale, `exchange` failed both times that it followed five minutes of `jobs`. In the first run, requests on at least three machines timed out until each exchange was abandoned after 60 s. In the second,
417,000 requests failed with a timeout of 3 s. No answer was wrong. On freshly started brokers it passed.

Sockets were sampled in the second run. Six links from a leaf to its relay had sent nothing for 9 s or more, and two others for about 3 s. One of them:

```
timer:(persist,200ms,0) mss:51712 snd_wnd:51200 notsent:272472 lastsnd:21808 lastrcv:24
```

The network's MTU was 60,000 bytes, and the relay offered a window just below one segment. The leaf's kernel had a full segment to send, and waited for its persist timer. That timer never expired:
it stayed near its initial 200 ms, apparently because each packet from the relay restarted it. Those packets were announcements, so the leaf saw a healthy parent and stayed.

The [collapse of one link](send-windows.md#problem) in an earlier run was probably the same. That guess was right, and was dropped when a test on loopback did not reproduce it.

## Options

| Option | Result |
|---|---|
| A larger `SO_RCVBUF` | Not built. It turns off the kernel's tuning, and the default `rmem_max` allows only 416 KiB |
| Close a link whose output does not move | Not built. It would cover other causes too, but each stall would still cost seconds |
| `TCP_MAXSEG` of 16 KiB on the dialing side | **Chosen.** It is a third of the window that was seen, and has no effect on Ethernet, even with jumbo frames |

## Evidence

With the limit on the brokers' links, `jobs` ran for two minutes, and three exchanges then had no failure and no socket with a persist timer. Handoff p50 was 32.6 ms before and after.
That is one run, after a shorter `jobs` than the two failures had. The members' own links did not have the limit in it, and its cost on loopback was not measured. The stall has not been reproduced on one machine, so the test checks only the segment size.
