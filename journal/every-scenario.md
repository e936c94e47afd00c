# Every scenario, once
