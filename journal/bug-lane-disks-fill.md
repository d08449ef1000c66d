# The lanes' disks fill although trimming is on

**Open.** No fix has been tried. Models testing growth and upgrades showed each case on `7601c1c2`.

| Trigger | What happens |
|---|---|
| An emptied replica downloads 40 million accounts at 5 MB/s, beside 20 MB/s of payments | Its hold prevents every trim, and all disks are full after 60 to 90 s. It could never have replayed the held log. |
| 67 million accounts, and disks of 1.15 times the documented size | The disks fill between snapshots, and the order stops for about 8 s. |
| With `history = "discard"`, one replica has a later cluster file than its peers | Nothing is trimmed, and `status` names no cause. |
| Two members restart on full disks before their next ID flush | They never trim, also once the archive has space, and elect no leader. |
