# Prefix deletions expired pins that retained nothing

- **Found by:** a model testing memory bounds.
- **Symptom:** Renewed pins expired while another job filled and deleted a directory.
- **Cause:** Every pin was charged for all data that a prefix deletion removed, even data written after the pin.
- **Fix:** A deleted node is charged only to the pins from its generation on.
- **Cost:** While there are pins, a prefix deletion visits the deleted nodes that were built after the oldest pin.
- **Tests:** `TestPinIsNotChargedForDeletionsOfNewerData`.
