# Searches of large organizations

The measurements are being written up.
