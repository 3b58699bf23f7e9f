"""An XML error document with status 200 must not count as an empty listing.

It answers the first listing of the pending erasures, so the erased organization's chunk would stay. With --control, it answers none.
"""
from gateway_page_reads_as_empty_listing import run_scenario
from local_cluster import run_case

ERROR_DOCUMENT = b'<?xml version="1.0"?><Error><Code>InternalError</Code><Message>Try again</Message></Error>'

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, ERROR_DOCUMENT, "application/xml"))
