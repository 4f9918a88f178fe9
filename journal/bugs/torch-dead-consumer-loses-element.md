# A PyTorch consumer that dies within queue_pop loses its element

- **Verdict:** no bug. TCPStore does the same, and PyTorch's documentation of `queue_pop` promises no redelivery.
- **Evidence:** PyTorch 2.13. A consumer sent its pop to a stopped TCPStore server and was killed. Once the server continued, the queue's first element was gone.
- **Why it is inherent:** `queue_pop` has no acknowledgement, so a death just after its return loses the element under any design, and redelivery would make a slow consumer's element arrive twice.
- **Difference:** Here the element stays below the store's prefix, and counts against the quota until the job ends. python.md now states both.
